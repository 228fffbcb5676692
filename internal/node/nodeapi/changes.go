package nodeapi

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"

	"swarmboot/internal/image/index"
)

// Compare asks how a stopped VM's disk differs from its image.
type Compare struct {
	VM   string `json:"vm"`
	ID   string `json:"id,omitempty"`   // if set, a disk with any other counts as absent
	Disk string `json:"disk,omitempty"` // "" = the first
	// AllowIncomplete asks for the changes of a disk that CheckWhole refuses.
	AllowIncomplete bool `json:"allow_incomplete,omitempty"`
	// Revision, if set, asks only for a failure if the disk may have changed since the reply that gave it.
	Revision string `json:"revision,omitempty"`
}

// Changes is a disk as the parts of its image that it keeps, and the ranges to read from it. All else is zeros.
type Changes struct {
	Disk     Disk                 `json:"disk"`
	Revision string               `json:"revision"`
	Written  *bool                `json:"written"` // this one of the VM's disks has been written or zeroed; 0.6.0 does not say
	Kept     List[index.Reusable] `json:"kept"`
	Data     List[index.Range]    `json:"data"`
}

// Changes implements Node.
func (c Client) Changes(ctx context.Context, compare Compare) (Changes, error) {
	return longCall[Changes](ctx, c, http.MethodPost, "changes", compare)
}

// List visits items in order, until the first failure. A node finds them as it goes, since they may not fit in its memory. nil is empty.
type List[T any] func(visit func(T) error) error

// Collect returns all the items.
func (l List[T]) Collect() (items []T, err error) {
	if l != nil {
		err = l(func(item T) error { items = append(items, item); return nil })
	}
	return items, err
}

// UnmarshalJSON reads an array.
func (l *List[T]) UnmarshalJSON(text []byte) error {
	var items []T
	*l = func(visit func(T) error) error {
		for _, item := range items {
			if err := visit(item); err != nil {
				return err
			}
		}
		return nil
	}
	return json.Unmarshal(text, &items)
}

// writeTo writes an array's members. The writer keeps its first failure, which the next item meets.
func (l List[T]) writeTo(w *bufio.Writer) error {
	if l == nil {
		return nil
	}
	separator, encoder := "", json.NewEncoder(w)
	return l(func(item T) error {
		_, _ = w.WriteString(separator)
		separator = ","
		return encoder.Encode(item)
	})
}

// stream implements streamer.
func (c Changes) stream(to io.Writer) error {
	head, err := json.Marshal(map[string]any{"disk": c.Disk, "revision": c.Revision, "written": c.Written})
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(to, maxRequest)
	_, _ = w.WriteString(string(head[:len(head)-1]) + `,"kept":[`)
	if err := c.Kept.writeTo(w); err != nil {
		return err
	}
	_, _ = w.WriteString(`],"data":[`)
	if err := c.Data.writeTo(w); err != nil {
		return err
	}
	_, _ = w.WriteString("]}\n")
	return w.Flush()
}
