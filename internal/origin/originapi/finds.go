package originapi

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// Contents is the request of PathFind. There is an item for every piece of an image, so in JSON the list
// is one string: its items' fields back to back, in base64.
type Contents []store.Content

// Finds is the reply, in the same form.
type Finds []store.Found

const (
	contentBytes = len(store.Content{}.Hint) + len(store.Content{}.Hash)
	foundBytes   = len(piece.Name{}) + 4 + 1
)

// MarshalText implements encoding.TextMarshaler.
func (list Contents) MarshalText() ([]byte, error) {
	return packList(list, contentBytes, func(data []byte, c store.Content) []byte {
		return append(append(data, c.Hint[:]...), c.Hash[:]...)
	})
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (list *Contents) UnmarshalText(text []byte) (err error) {
	*list, err = unpackList(text, contentBytes, func(data []byte) (c store.Content) {
		copy(c.Hash[:], data[copy(c.Hint[:], data):])
		return c
	})
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (list Finds) MarshalText() ([]byte, error) {
	return packList(list, foundBytes, func(data []byte, f store.Found) []byte {
		data = binary.BigEndian.AppendUint32(append(data, f.Ref.Name[:]...), f.Ref.Size)
		if f.Held {
			return append(data, 1)
		}
		return append(data, 0)
	})
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (list *Finds) UnmarshalText(text []byte) (err error) {
	*list, err = unpackList(text, foundBytes, func(data []byte) (f store.Found) {
		data = data[copy(f.Ref.Name[:], data):]
		f.Ref.Size, f.Held = binary.BigEndian.Uint32(data), data[4] != 0
		return f
	})
	return err
}

func packList[T any](list []T, itemBytes int, appendItem func([]byte, T) []byte) ([]byte, error) {
	data := make([]byte, 0, len(list)*itemBytes)
	for _, item := range list {
		data = appendItem(data, item)
	}
	return base64.StdEncoding.AppendEncode(nil, data), nil
}

func unpackList[T any](text []byte, itemBytes int, parse func([]byte) T) ([]T, error) {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(data)%itemBytes != 0 {
		return nil, errors.New("a list of pieces is malformed")
	}
	list := make([]T, 0, len(data)/itemBytes)
	for item := range slices.Chunk(data, itemBytes) {
		list = append(list, parse(item))
	}
	return list, nil
}
