// Fetches the page again and again, and changes only what differs, so that the selection, focus and scrolling stay.
"use strict";

const period = 2000, patience = 3000, typingPause = 150; // milliseconds
const find = document.getElementById("find"), pause = document.getElementById("pause"), stale = document.getElementById("stale");
const main = document.querySelector("main");
let timer, request;

function schedule(delay) {
  clearTimeout(timer);
  timer = setTimeout(update, delay);
}

async function update() {
  request?.abort();
  const own = request = new AbortController();
  const deadline = setTimeout(() => own.abort(), patience);
  try {
    const reply = await fetch(location.href, {signal: own.signal});
    if (!reply.ok) throw new Error(reply.statusText);
    const fresh = new DOMParser().parseFromString(await reply.text(), "text/html");
    patch(main, fresh.querySelector("main"), inUse());
    document.title = fresh.title;
    stale.hidden = true;
  } catch {
    if (request === own && stale.hidden) {
      stale.textContent = `The origin does not answer. These figures are stale: they are from ${main.querySelector("time").textContent}.`;
      document.title = "Swarmboot: stale";
      stale.hidden = false;
    }
  }
  clearTimeout(deadline);
  if (request === own && !pause.checked) schedule(period);
}

// inUse returns the nodes that would lose the focus or the selection if they were moved or rewritten.
function inUse() {
  const selection = getSelection();
  return selection.isCollapsed ? [document.activeElement] : [document.activeElement, selection.anchorNode, selection.focusNode];
}

// patch makes a node like a fresh one of the same kind.
function patch(node, fresh, used) {
  if (node.isEqualNode(fresh)) return;
  if (node.nodeType !== Node.ELEMENT_NODE) {
    if (!used.includes(node)) node.data = fresh.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!fresh.hasAttribute(name)) node.removeAttribute(name);
  for (const {name, value} of fresh.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);

  const old = keyed(node), wanted = keyed(fresh);
  for (const [key, child] of old) if (!wanted.has(key)) child.remove();
  let next = node.firstChild;
  for (const [key, freshChild] of wanted) {
    const child = old.get(key) ?? freshChild;
    if (child !== freshChild) patch(child, freshChild, used);
    if (child !== next && used.some(part => child.contains(part))) {
      while (next !== child) { // the others make way, and come back in their turn
        next = next.nextSibling;
        next.previousSibling.remove();
      }
    }
    if (child === next) next = next.nextSibling;
    else node.insertBefore(child, next);
  }
}

// keyed names a node's children by their data-key, or else by their kind and their place among that kind.
function keyed(parent) {
  const children = new Map(), seen = new Map();
  for (const child of parent.childNodes) {
    const kind = `${child.nodeName} ${child.dataset?.key}`, place = seen.get(kind) ?? 0;
    seen.set(kind, place + 1);
    children.set(`${place} ${kind}`, child);
  }
  return children;
}

function show(search) {
  history.replaceState(null, "", search);
  find.value = new URLSearchParams(search).get("q") ?? "";
  update().then(() => document.getElementById("found")?.scrollIntoView({block: "nearest"}));
}

const searchFor = text => "?" + new URLSearchParams({q: text});

find.addEventListener("input", () => {
  history.replaceState(null, "", searchFor(find.value));
  schedule(typingPause);
});
find.form.addEventListener("submit", event => {
  event.preventDefault();
  show(searchFor(find.value));
});
pause.addEventListener("change", () => pause.checked ? clearTimeout(timer) : update());
main.addEventListener("click", event => {
  const link = event.target.closest("a");
  if (event.target.matches(".rack i")) {
    show(searchFor(event.target.title));
  } else if (link && !event.ctrlKey && !event.metaKey && !event.shiftKey) {
    event.preventDefault();
    show(link.getAttribute("href"));
  }
});
schedule(period);
