package liana

import (
	"context"
	"fmt"
)

// Object is a node of the graph.
type Object struct {
	ID, Version int64
	Type        string
	Data        []byte
}

// Link is one link of a list.
type Link struct {
	ID2, Time int64
	Data      []byte
}

// Length is that of a list, at one version.
type Length struct{ Version, Count int64 }

// Recent says that Newer of a list's Count links have a later time. It stops at the query's maximum.
type Recent struct{ Version, Count, Newer int64 }

// Page is a part of a list, in the order of its query. Count is the whole list's, at the same version.
type Page struct {
	Version, Count int64
	Links          []Link
}

// Query is something that a session can read, alone or with others.
type Query[T any] struct {
	// Value is the answer, once a read has succeeded.
	Value  T
	words  []any
	decode func(*decoder, any) T
}

// AnyQuery is a [Query] of any type.
type AnyQuery interface {
	item() []any
	setAnswer(*decoder, any)
}

func (q *Query[T]) item() []any                     { return q.words }
func (q *Query[T]) setAnswer(d *decoder, reply any) { q.Value = q.decode(d, reply) }

// Do reads this query alone.
func (q *Query[T]) Do(ctx context.Context, session *Session) (T, error) {
	err := session.Read(ctx, q)
	return q.Value, err
}

// Obj reads an object, or nil if there is none.
func Obj(id int64) *Query[*Object] {
	return &Query[*Object]{words: []any{"OBJ", id}, decode: func(d *decoder, reply any) *Object {
		return d.object(id, reply)
	}}
}

// Count reads the length of a list.
func Count(id1 int64, linkType string) *Query[Length] {
	return &Query[Length]{words: []any{"COUNT", id1, linkType}, decode: func(d *decoder, reply any) Length {
		fields := d.list(reply, 2)
		return Length{d.number(fields[0]), d.number(fields[1])}
	}}
}

// Newest reads a list's newest links, after skipping offset of them.
func Newest(id1 int64, linkType string, offset, limit int64) *Query[Page] {
	return &Query[Page]{words: []any{"RANGE", id1, linkType, offset, limit}, decode: (*decoder).page}
}

// Between reads the newest links with low ≤ time ≤ high.
func Between(id1 int64, linkType string, high, low, limit int64) *Query[Page] {
	return &Query[Page]{words: []any{"TIMERANGE", id1, linkType, high, low, limit}, decode: (*decoder).page}
}

// After reads the links that follow last, which need not be in the list any more.
func After(id1 int64, linkType string, last Link, limit int64) *Query[Page] {
	return &Query[Page]{words: []any{"PAGE", id1, linkType, last.Time, last.ID2, limit}, decode: (*decoder).page}
}

// Oldest reads a list's oldest links, oldest first, after skipping offset of them.
func Oldest(id1 int64, linkType string, offset, limit int64) *Query[Page] {
	return &Query[Page]{words: []any{"REVRANGE", id1, linkType, offset, limit}, decode: (*decoder).page}
}

// Before reads the links that precede last, and so are newer, nearest first.
func Before(id1 int64, linkType string, last Link, limit int64) *Query[Page] {
	return &Query[Page]{words: []any{"REVPAGE", id1, linkType, last.Time, last.ID2, limit}, decode: (*decoder).page}
}

// Since counts the links with a later time, up to max.
func Since(id1 int64, linkType string, time, max int64) *Query[Recent] {
	return &Query[Recent]{words: []any{"SINCE", id1, linkType, time, max}, decode: func(d *decoder, reply any) Recent {
		fields := d.list(reply, 3)
		return Recent{d.number(fields[0]), d.number(fields[1]), d.number(fields[2])}
	}}
}

// OneLink reads a link, or nil if there is none.
func OneLink(id1 int64, linkType string, id2 int64) *Query[*Link] {
	return &Query[*Link]{words: []any{"LINK", id1, linkType, id2}, decode: func(d *decoder, reply any) *Link {
		if links := d.page(reply).Links; len(links) > 0 {
			return &links[0]
		}
		return nil
	}}
}

// A decoder gives zero values for a reply of the wrong shape, and keeps the error.
type decoder struct{ err error }

func (d *decoder) check(isRight bool, reply any) {
	if !isRight && d.err == nil {
		d.err = &Error{Code: ErrProtocol, Message: fmt.Sprintf("a reply has an unexpected %T", reply)}
	}
}

// list gives at least that many items.
func (d *decoder) list(reply any, least int) []any {
	items, isList := reply.([]any)
	d.check(isList && len(items) >= least, reply)
	if len(items) < least {
		return make([]any, least)
	}
	return items
}

func (d *decoder) number(reply any) int64 {
	number, isNumber := reply.(int64)
	d.check(isNumber, reply)
	return number
}

func (d *decoder) text(reply any) string {
	text, isText := reply.(string)
	d.check(isText, reply)
	return text
}

func (d *decoder) object(id int64, reply any) *Object {
	if reply == nil {
		return nil
	}
	fields := d.list(reply, 3)
	return &Object{id, d.number(fields[0]), d.text(fields[1]), []byte(d.text(fields[2]))}
}

func (d *decoder) link(fields []any) Link {
	return Link{d.number(fields[0]), d.number(fields[1]), []byte(d.text(fields[2]))}
}

func (d *decoder) page(reply any) Page {
	fields := d.list(reply, 3)
	rows := d.list(fields[2], 0)
	links := make([]Link, len(rows))
	for at, row := range rows {
		links[at] = d.link(d.list(row, 3))
	}
	return Page{d.number(fields[0]), d.number(fields[1]), links}
}
