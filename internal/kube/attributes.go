package kube

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/catalog"
)

// kubeletPrefix begins the attributes that the kubelet adds. It writes them over any that the pod's author gave.
const kubeletPrefix = "csi.storage.k8s.io/"

// pod is whom a volume is for.
type pod struct {
	namespace, name string
	folder          string // the kubelet's, which lasts as long as the pod
}

// podOf returns the pod that the kubelet has named. A kubelet whose CSIDriver lacks podInfoOnMount names none, and passes on whatever the
// pod's author claims. But the kubelet always puts the pod's UID in the target's path, and no author knows that UID beforehand.
func podOf(attributes map[string]string, target string) (pod, error) {
	namespace, uid := attributes[kubeletPrefix+"pod.namespace"], attributes[kubeletPrefix+"pod.uid"]
	kubelet, _, found := strings.Cut(target, "/pods/"+uid+"/volumes/")
	if namespace == "" || strings.Contains(uid, "/") || !found {
		return pod{}, errors.New("the kubelet did not name the volume's pod: set podInfoOnMount in the CSIDriver " + Name)
	}
	return pod{namespace, attributes[kubeletPrefix+"pod.name"], kubelet + "/pods/" + uid}, nil
}

// isInline reports whether a volume is part of its pod, as opposed to a PersistentVolume.
func isInline(attributes map[string]string) bool {
	return attributes[kubeletPrefix+"ephemeral"] == "true"
}

// authorsOwn leaves out the kubelet's attributes.
func authorsOwn(attributes map[string]string) map[string]string {
	own := maps.Clone(attributes)
	maps.DeleteFunc(own, func(key, _ string) bool { return strings.HasPrefix(key, kubeletPrefix) })
	return own
}

// parseAttributes turns an author's attributes into a request. Any pod's author can set them, so none may name a path, a key, a user or a VM.
func parseAttributes(attributes map[string]string, readOnly bool) (a nodeapi.Attach, err error) {
	for _, key := range slices.Sorted(maps.Keys(attributes)) {
		switch value := attributes[key]; key {
		case "image":
			a.Image = value
			_, err = catalog.ParseRef(value)
		case "size":
			a.Size, err = parseSize("size", value, readOnly)
		case "overlayLimit": // as attach --overlay-limit; see journal/full-host.md
			a.OverlayLimit, err = parseSize("overlay-limit", value, readOnly)
		case "staleOK": // as attach --stale-ok; see journal/confirmed-names.md
			a.StaleOK, err = strconv.ParseBool(value)
		case "wait":
			var wait time.Duration
			wait, err = time.ParseDuration(value)
			a.WaitSeconds = wait.Seconds()
		default:
			return a, fmt.Errorf("a volume has no attribute %.40q: it takes image, size, overlayLimit, staleOK and wait", key)
		}
		if err != nil {
			return a, fmt.Errorf("the attribute %s: %w", key, err)
		}
	}
	if a.Image == "" {
		return a, errors.New("the volume needs the attribute image, with a name or a tag")
	}
	a.ReadOnly, a.SocketFolder = readOnly, !readOnly
	a.TTLSeconds = new(0.0) // the disk ends with its pod, however long that leaves it idle
	return a, a.Check()
}

func parseSize(flag, text string, readOnly bool) (int64, error) {
	if readOnly {
		return 0, errors.New("a read-only volume is the image as it was published")
	}
	var size config.Size
	if err := size.UnmarshalText([]byte(text)); err != nil {
		return 0, err
	}
	return int64(size), config.CheckPlausible(flag, text, int64(size), false)
}
