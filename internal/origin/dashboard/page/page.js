// Fetches the page again and again, and changes only what differs, so that the selection, focus and scrolling stay.

const periodMs = 2000;
const patienceMs = 3000;
const typingPauseMs = 150;

/**
 * @template {Element} T
 * @param {ParentNode} root
 * @param {string} selector
 * @param {new () => T} kind
 */
function one(root, selector, kind) {
  const element = root.querySelector(selector);
  if (element instanceof kind) return element;
  throw new Error(`the page has no ${selector}`);
}

const find = one(document, "#find", HTMLInputElement);
const pause = one(document, "#pause", HTMLInputElement);
const stale = one(document, "#stale", HTMLElement);
const main = one(document, "main", HTMLElement);
let timer = 0;
let typing = false; // the history's current entry is a search that is still being typed
let request = new AbortController();

/** @param {number} delayMs */
function schedule(delayMs) {
  clearTimeout(timer);
  timer = setTimeout(update, delayMs);
}

export async function update() {
  request.abort();
  const own = new AbortController();
  request = own;
  try {
    const reply = await fetch(location.href, { signal: AbortSignal.any([own.signal, AbortSignal.timeout(patienceMs)]) });
    if (!reply.ok) throw new Error(reply.statusText);
    const fresh = new DOMParser().parseFromString(await reply.text(), "text/html");
    patch(main, one(fresh, "main", HTMLElement), inUse());
    document.title = fresh.title;
    stale.hidden = true;
  } catch {
    if (request === own && stale.hidden) {
      const taken = one(main, "time", HTMLElement).textContent;
      stale.textContent = `The origin does not answer. These figures are stale: they are from ${taken}.`;
      document.title = "Swarmboot: stale";
      stale.hidden = false;
    }
  }
  if (request === own && !pause.checked) schedule(periodMs);
}

/** Returns the nodes that would lose the focus or the selection if they were moved. */
function inUse() {
  const selection = getSelection();
  const ends = selection && !selection.isCollapsed ? [selection.anchorNode, selection.focusNode] : [];
  return [document.activeElement, ...ends];
}

/**
 * Makes a node like a fresh one of the same kind.
 * @param {Node} node
 * @param {Node} fresh
 * @param {(Node | null)[]} used
 */
function patch(node, fresh, used) {
  if (node.isEqualNode(fresh)) return;
  if (!(node instanceof Element && fresh instanceof Element)) {
    node.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) if (!fresh.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);

  const old = keyed(node);
  const wanted = keyed(fresh);
  for (const [key, child] of old) if (!wanted.has(key)) child.remove();
  let next = node.firstChild;
  for (const [key, freshChild] of wanted) {
    const child = old.get(key) ?? freshChild;
    if (child !== freshChild) patch(child, freshChild, used);
    if (child !== next && used.some((part) => child.contains(part))) {
      // The others make way, and come back in their turn.
      while (next && next !== child) {
        next = next.nextSibling;
        next?.previousSibling?.remove();
      }
    }
    if (child === next) next = next.nextSibling;
    else node.insertBefore(child, next);
  }
}

/**
 * Names a node's children by their data-key, or else by their kind and their place among that kind.
 * @param {Node} parent
 */
function keyed(parent) {
  /** @type {Map<string, ChildNode>} */
  const children = new Map();
  /** @type {Map<string, number>} */
  const seen = new Map();
  for (const child of parent.childNodes) {
    const kind = `${child.nodeName} ${child instanceof Element ? child.getAttribute("data-key") : ""}`;
    const place = seen.get(kind) ?? 0;
    seen.set(kind, place + 1);
    children.set(`${place} ${kind}`, child);
  }
  return children;
}

/**
 * Makes a query the page's address. Each view is one step for Back, however many keys it took to type.
 * @param {string} query
 */
function visit(query) {
  if (typing) history.replaceState(null, "", query);
  else if (query !== (location.search || "?")) history.pushState(null, "", query);
}

function showAddress() {
  typing = false;
  find.value = new URLSearchParams(location.search).get("q") ?? "";
  return update();
}

/** @param {string} query */
async function show(query) {
  visit(query);
  await showAddress();
  document.getElementById("found")?.scrollIntoView({ block: "nearest" });
}

/** @param {string} text */
const searchFor = (text) => `?${new URLSearchParams({ q: text })}`;

find.addEventListener("input", () => {
  visit(searchFor(find.value));
  typing = true;
  schedule(typingPauseMs);
});
find.form?.addEventListener("submit", (event) => {
  event.preventDefault();
  show(searchFor(find.value));
});
addEventListener("popstate", showAddress);
pause.addEventListener("change", () => (pause.checked ? clearTimeout(timer) : update()));
main.addEventListener("click", (event) => {
  if (!(event.target instanceof HTMLElement)) return;
  const link = event.target.closest("a");
  typing = false;
  if (event.target.matches(".rack i")) {
    show(searchFor(event.target.title));
  } else if (link && !event.ctrlKey && !event.metaKey && !event.shiftKey) {
    event.preventDefault();
    show(link.search || "?");
  }
});
schedule(periodMs);
