package liana

import "context"

// ScanEnd is the last page's cursor. A scan that is resumed from it has no pages.
const ScanEnd = "end"

// ScannedObject is an object that a scan has found.
type ScannedObject struct {
	ID, Version int64
	Data        []byte
}

// ScannedLink is a link that a scan has found.
type ScannedLink struct {
	ID1, ID2, Time int64
	Data           []byte
}

// ScanOptions may be left at their zero values.
type ScanOptions struct {
	// Cursor is that of the last page which has been dealt with.
	Cursor string
	// PageSize is the most items in a page: 1,000 by default.
	PageSize int64
	// The scans with Part from 0 to Parts - 1 divide the items among them.
	Part, Parts int64
}

// ScanPage may be empty. Its Cursor resumes the scan after it, and is ScanEnd on the last page.
type ScanPage[T any] struct {
	Items  []T
	Cursor string
}

// ScanObjects calls visit with each page of the objects of a type, until that returns false.
func (c *Client) ScanObjects(ctx context.Context, objectType string, options ScanOptions, visit func(ScanPage[ScannedObject]) bool) error {
	return scan(ctx, c, "OBJ.SCAN", objectType, options, visit, func(d *decoder, reply any) ScannedObject {
		fields := d.list(reply, 3)
		return ScannedObject{d.number(fields[0]), d.number(fields[1]), []byte(d.text(fields[2]))}
	})
}

// ScanLinks calls visit with each page of the links of a type, until that returns false.
func (c *Client) ScanLinks(ctx context.Context, linkType string, options ScanOptions, visit func(ScanPage[ScannedLink]) bool) error {
	return scan(ctx, c, "LINK.SCAN", linkType, options, visit, func(d *decoder, reply any) ScannedLink {
		fields := d.list(reply, 4)
		return ScannedLink{d.number(fields[0]), d.number(fields[1]), d.number(fields[2]), []byte(d.text(fields[3]))}
	})
}

func scan[T any](ctx context.Context, c *Client, command, kind string, options ScanOptions, visit func(ScanPage[T]) bool, item func(*decoder, any) T) error {
	words := []any{command, kind, "0"}
	if options.PageSize != 0 {
		words = append(words, "COUNT", options.PageSize)
	}
	if options.Part != 0 || options.Parts != 0 {
		words = append(words, "PART", options.Part, options.Parts)
	}
	for page := (ScanPage[T]{Cursor: options.Cursor}); page.Cursor != ScanEnd; {
		if page.Cursor != "" {
			words[2] = page.Cursor
		}
		reply, err := c.call(ctx, request{commands: [][]any{words}})
		if err != nil {
			return err
		}
		var d decoder
		fields := d.list(reply, 2)
		page = ScanPage[T]{Cursor: ScanEnd}
		if next, isMore := fields[0].(string); isMore {
			page.Cursor = next
		}
		for _, row := range d.list(fields[1], 0) {
			page.Items = append(page.Items, item(&d, row))
		}
		if d.err != nil || !visit(page) {
			return d.err
		}
	}
	return nil
}
