package source

import (
	"context"
	"fmt"
	"os"
)

// OpenBytes is Open for a file that need not hold a disk. It is taken byte for byte, whatever it looks like.
func OpenBytes(ctx context.Context, path string) (*Input, error) {
	if info, err := os.Stat(path); err != nil { // Opening a named pipe would wait for its writer.
		return nil, hideMistypedURL(err)
	} else if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	in := &Input{config: Options{Path: path}, Name: path, takesNoChecksum: true}
	in.files = append(in.files, file)
	ctx, in.stop = context.WithCancel(ctx)
	raw, err := in.provenFile(ctx, file, nil)
	if err != nil {
		in.Close()
		return nil, err
	} else if n, _ := file.ReadAt(make([]byte, 1), raw.size); n > 0 { // Any other failure shows when the file is read.
		in.Close()
		return nil, fmt.Errorf("%s has more bytes than its length says, like a file in /proc: publish a copy of it", path)
	}
	in.Disk, in.Size = raw, raw.size
	return in, nil
}
