// The Go client's driver for the scripted cases. clients/cases/README.md describes its input and output.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"
	"liana"
)

// A call, a write or a query. All numbers are strings.
type fields map[string]any

func (f fields) has(name string) bool     { return f[name] != nil }
func (f fields) bytes(name string) []byte { return []byte(f.text(name)) }

func (f fields) text(name string) string {
	text, _ := f[name].(string)
	return text
}

func (f fields) number(name string) int64 {
	number, _ := strconv.ParseInt(f.text(name), 10, 64)
	return number
}

func (f fields) list(name string) (list []fields) {
	for _, item := range f[name].([]any) {
		list = append(list, item.(map[string]any))
	}
	return list
}

func main() {
	client := liana.NewClient(&redis.Options{Addr: os.Args[1]})
	input, output := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		var call fields
		if input.Decode(&call) != nil {
			return
		}
		ctx, cancel := context.Background(), func() {}
		if call.has("timeout_ms") {
			ctx, cancel = context.WithTimeout(ctx, time.Duration(call.number("timeout_ms"))*time.Millisecond)
		}
		session := client.Session(call.text("token"))
		value, err := run(ctx, client, session, call)
		cancel()
		reply := fields{"value": value, "token": session.Token()}
		if failure := (*liana.Error)(nil); errors.As(err, &failure) {
			names := map[liana.Code]string{liana.ErrCutShort: "TIMEOUT", liana.ErrInvalidToken: "ERR"}
			if reply = (fields{"error": failure.Code, "once": failure.Once}); names[failure.Code] != "" {
				reply["error"] = names[failure.Code]
			}
		}
		if err := output.Encode(reply); err != nil {
			panic(err)
		}
	}
}

func run(ctx context.Context, client *liana.Client, session *liana.Session, call fields) (any, error) {
	switch call.text("call") {
	case "define_link":
		return nil, client.DefineLink(ctx, call.text("type"), call.text("inverse"))
	case "link_types":
		types, err := client.LinkTypes(ctx)
		return types, err
	case "scan_objects":
		return scan(ctx, client.ScanObjects, call)
	case "scan_links":
		return scan(ctx, client.ScanLinks, call)
	case "key_id":
		return liana.KeyID(call.text("space"), call.text("key")), nil
	case "links":
		links := []any{}
		err := session.EachLink(ctx, call.number("id"), call.text("type"), func(link liana.Link) bool {
			links = append(links, plain(reflect.ValueOf(link)))
			return true
		})
		return links, err
	case "read":
		var queries []liana.AnyQuery
		for _, each := range call.list("queries") {
			queries = append(queries, query(each))
		}
		err := session.ReadWith(ctx, readOptions(call), queries...)
		return values(queries), err
	case "plan":
		var all, wanted []liana.AnyStep
		for _, each := range call.list("steps") {
			if all = append(all, step(each, all)); !each.has("quiet") {
				wanted = append(wanted, all[len(all)-1])
			}
		}
		err := session.PlanWith(ctx, readOptions(call), wanted...)
		return values(wanted), err
	case "transaction", "block":
		var writes []liana.AnyWrite
		for _, each := range call.list("writes") {
			each["once"] = call["once"]
			each, _ := write(each)
			writes = append(writes, each)
		}
		commit := session.Commit
		if call.text("call") == "transaction" {
			commit = session.Transaction
		}
		err := commit(ctx, writes...)
		return values(writes), err
	}
	single, do := write(call)
	err := do(ctx, session)
	return values([]liana.AnyWrite{single})[0], err
}

func readOptions(call fields) liana.ReadOptions {
	options := liana.ReadOptions{Fresh: call.has("fresh"), Atomic: call.has("atomic"), MaxAge: time.Duration(call.number("max_age_ms")) * time.Millisecond}
	if priority := int(call.number("priority")); call.has("priority") {
		options.Priority = &priority
	}
	return options
}

func step(q fields, earlier []liana.AnyStep) liana.AnyStep {
	if !q.has("each") {
		return query(q).(liana.AnyStep)
	}
	ids, kind, limit := liana.Each(earlier[q.number("each")-1]), q.text("type"), q.number("limit")
	if q.has("take") {
		ids = ids.Part(q.number("skip"), q.number("take"))
	}
	last := liana.Link{ID2: q.number("id2"), Time: q.number("time")}
	switch q.text("query") {
	case "obj":
		return ids.Obj()
	case "count":
		return ids.Count(kind)
	case "newest":
		return ids.Newest(kind, q.number("offset"), limit)
	case "between":
		return ids.Between(kind, q.number("high"), q.number("low"), limit)
	case "page":
		return ids.After(kind, last, limit)
	case "oldest":
		return ids.Oldest(kind, q.number("offset"), limit)
	case "reverse_page":
		return ids.Before(kind, last, limit)
	case "since":
		return ids.Since(kind, last.Time, q.number("max"))
	case "link":
		return ids.OneLink(kind, last.ID2)
	case "linked_from":
		return ids.LinkedFrom(q.number("id"), kind)
	case "merge":
		if !q.has("time") {
			return ids.Merge(kind, nil, limit)
		}
		return ids.Merge(kind, &last, limit)
	}
	panic(q)
}

func query(q fields) liana.AnyQuery {
	id, kind, limit := q.number("id"), q.text("type"), q.number("limit")
	switch q.text("query") {
	case "obj":
		return liana.Obj(id)
	case "count":
		return liana.Count(id, kind)
	case "newest":
		return liana.Newest(id, kind, q.number("offset"), limit)
	case "between":
		return liana.Between(id, kind, q.number("high"), q.number("low"), limit)
	case "page":
		return liana.After(id, kind, liana.Link{ID2: q.number("id2"), Time: q.number("time")}, limit)
	case "oldest":
		return liana.Oldest(id, kind, q.number("offset"), limit)
	case "reverse_page":
		return liana.Before(id, kind, liana.Link{ID2: q.number("id2"), Time: q.number("time")}, limit)
	case "since":
		return liana.Since(id, kind, q.number("time"), q.number("max"))
	case "link":
		return liana.OneLink(id, kind, q.number("id2"))
	}
	panic(q)
}

type send func(context.Context, *liana.Session) error

func write(w fields) (liana.AnyWrite, send) {
	id, kind, id2, data := w.number("id"), w.text("type"), w.number("id2"), w.bytes("data")
	switch w.text("call") {
	case "add_object":
		return withOptions(liana.AddObject(kind, data), w)
	case "new_id":
		return withOptions(liana.NewID(), w)
	case "put_object":
		return withOptions(liana.PutObject(id, kind, data), w)
	case "update_object":
		return withOptions(liana.UpdateObject(id, data), w)
	case "merge_object":
		return withOptions(liana.MergeObject(id, data), w)
	case "delete_object":
		return withOptions(liana.DeleteObject(id), w)
	case "purge_object":
		return withOptions(liana.PurgeObject(id), w)
	case "add_link":
		return withOptions(liana.AddLink(id, kind, id2).Data(data), w)
	case "increment_link":
		return withOptions(liana.IncrementLink(id, kind, id2, w.number("delta")), w)
	case "delete_link":
		return withOptions(liana.DeleteLink(id, kind, id2), w)
	case "retype_link":
		return withOptions(liana.RetypeLink(id, kind, id2, w.text("new_type")), w)
	case "check_link":
		return withOptions(liana.CheckLink(id, kind, id2, w["exists"] == true), w)
	case "check_object":
		return withOptions(liana.CheckObject(id, w["exists"] == true), w)
	case "check_version":
		return withOptions(liana.CheckVersion(id, w.number("version")), w)
	case "replace_links":
		var links []liana.Link
		for _, it := range w.list("links") {
			links = append(links, liana.Link{ID2: it.number("id2"), Time: it.number("time"), Data: it.bytes("data")})
		}
		return withOptions(liana.ReplaceLinks(id, kind, links), w)
	case "clear_links":
		return withOptions(liana.ClearLinks(id, kind), w)
	}
	panic(w)
}

func withOptions[T any](write *liana.Write[T], options fields) (liana.AnyWrite, send) {
	setters := map[string]func(int64) *liana.Write[T]{
		"if_version": write.IfVersion,
		"near":       write.Near,
		"time":       write.Time,
		"keep":       write.Keep,
		"limit":      write.Limit,
		"ttl_ms":     func(ms int64) *liana.Write[T] { return write.TTL(time.Duration(ms) * time.Millisecond) },
		"home":       func(int64) *liana.Write[T] { return write.Home(options.text("home")) },
		"if_absent":  func(int64) *liana.Write[T] { return write.IfAbsent() },
	}
	for _, name := range []string{"if_version", "near", "time", "keep", "limit", "ttl_ms", "home", "if_absent"} {
		if options.has(name) {
			setters[name](options.number(name))
		}
	}
	return write.Once(options.text("once")), func(ctx context.Context, session *liana.Session) error {
		_, err := write.Do(ctx, session)
		return err
	}
}

// values gives the field Value of each query or write.
func values[T any](all []T) []any {
	list := []any{}
	for _, each := range all {
		list = append(list, plain(reflect.ValueOf(each).Elem().FieldByName("Value")))
	}
	return list
}

func scan[T any](ctx context.Context, start func(context.Context, string, liana.ScanOptions, func(liana.ScanPage[T]) bool) error, call fields) (any, error) {
	options := liana.ScanOptions{Cursor: call.text("cursor"), PageSize: call.number("page_size"), Part: call.number("part"), Parts: call.number("parts")}
	items, cursors := []T{}, []string{}
	err := start(ctx, call.text("type"), options, func(page liana.ScanPage[T]) bool {
		items, cursors = append(items, page.Items...), append(cursors, page.Cursor)
		return true
	})
	if err != nil {
		return nil, err
	}
	if len(cursors) == 0 {
		return []any{plain(reflect.ValueOf(items)), nil, nil}, nil
	}
	return []any{plain(reflect.ValueOf(items)), cursors[0], cursors[len(cursors)-1]}, nil
}

// plain turns a struct into the list of its fields.
func plain(value reflect.Value) any {
	list := []any{}
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && !value.IsNil():
		return plain(value.Elem())
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		return string(value.Bytes())
	case kind == reflect.Slice:
		for at := 0; at < value.Len(); at++ {
			list = append(list, plain(value.Index(at)))
		}
	case kind == reflect.Struct && value.FieldByName("Of").IsValid():
		for _, id := range value.FieldByName("IDs").Interface().([]int64) {
			list = append(list, []any{id, plain(value.FieldByName("Of").MapIndex(reflect.ValueOf(id)))})
		}
	case kind == reflect.Struct:
		for _, field := range reflect.VisibleFields(value.Type()) {
			if !field.Anonymous {
				list = append(list, plain(value.FieldByIndex(field.Index)))
			}
		}
	default:
		return value.Interface()
	}
	return list
}
