package liana

import (
	"context"
	"time"
)

// Added has a new id. Its version is 0 if no object was made.
type Added struct{ ID, Version int64 }

// Put says whether the object or the link is new.
type Put struct {
	Created bool
	Version int64
}

// Changed says whether there was anything to change.
type Changed struct {
	Found   bool
	Version int64
}

// Cleared says how many links the list had. They are deleted in the background.
type Cleared struct{ Count, Version int64 }

// Incremented has the link's new time, which is the counter's value.
type Incremented struct{ Time, Version int64 }

// Write is sent by [Write.Do], or with others by [Session.Transaction]. An option that its command does not take is
// an ErrInvalid.
type Write[T any] struct {
	// Value is the result, once the write has succeeded.
	Value  T
	words  []any
	once   string
	decode func(result, version int64) T
}

// AnyWrite is a [Write] of any type.
type AnyWrite interface {
	command() (words []any, once string)
	setResult(result, version int64)
}

func (w *Write[T]) command() ([]any, string)        { return w.words, w.once }
func (w *Write[T]) setResult(result, version int64) { w.Value = w.decode(result, version) }

// Do sends this write alone.
func (w *Write[T]) Do(ctx context.Context, session *Session) (T, error) {
	err := session.write(ctx, []AnyWrite{w}, false)
	return w.Value, err
}

// Once sets the idempotency key, of 1 to 64 bytes, which makes a retry of your own safe. By default each call
// makes one up.
func (w *Write[T]) Once(key string) *Write[T] {
	w.once = key
	return w
}

// IfVersion makes a write of an object fail with ErrConflict unless it is at this version. An absent one is at 0.
func (w *Write[T]) IfVersion(version int64) *Write[T] { return w.with("IFVERSION", version) }

// TTL purges an added or a put object once this time has passed, rounded up to a millisecond.
func (w *Write[T]) TTL(ttl time.Duration) *Write[T] {
	return w.with("TTL", (ttl + time.Millisecond - 1).Milliseconds())
}

// Home names the region that orders a new id's writes. By default it is the client's own.
func (w *Write[T]) Home(region string) *Write[T] { return w.with("HOME", region) }

// Near puts a new id on the same shard as this one.
func (w *Write[T]) Near(id int64) *Write[T] { return w.with("NEAR", id) }

// Time sets an added link's time. By default it is now, in Unix milliseconds.
func (w *Write[T]) Time(time int64) *Write[T] { return w.with("TIME", time) }

// Data sets an added link's data.
func (w *Write[T]) Data(data []byte) *Write[T] { return w.with("DATA", string(data)) }

// IfAbsent leaves a link that exists as it is.
func (w *Write[T]) IfAbsent() *Write[T] { return w.with("NX") }

// Keep then deletes up to 16 of the list's last links, until it has this many. The type must have no inverse.
func (w *Write[T]) Keep(links int64) *Write[T] { return w.with("KEEP", links) }

// Limit fails with ErrConflict if the link is new, and the list has this many already.
func (w *Write[T]) Limit(links int64) *Write[T] { return w.with("LIMIT", links) }

func (w *Write[T]) with(words ...any) *Write[T] {
	w.words = append(w.words, words...)
	return w
}

// AddObject creates an object with a new id.
func AddObject(objectType string, data []byte) *Write[Added] {
	return added("OBJ.ADD", objectType, string(data))
}

// NewID gives an id as [AddObject] would, but with no object yet, so that a block can name it.
func NewID() *Write[Added] { return added("OBJ.NEWID") }

// PutObject creates or replaces the object with your id.
func PutObject(id int64, objectType string, data []byte) *Write[Put] {
	return put("OBJ.PUT", id, objectType, string(data))
}

// UpdateObject replaces an existing object's data.
func UpdateObject(id int64, data []byte) *Write[Changed] {
	return changed("OBJ.UPDATE", id, string(data))
}

// MergeObject applies a JSON merge patch (RFC 7396) to an existing object's JSON.
func MergeObject(id int64, patch []byte) *Write[Changed] {
	return changed("OBJ.MERGE", id, string(patch))
}

// DeleteObject deletes an object, and leaves its links.
func DeleteObject(id int64) *Write[Changed] { return changed("OBJ.DEL", id) }

// PurgeObject deletes an object at once, and clears all of its lists in the background. It is not for blocks.
func PurgeObject(id int64) *Write[Changed] { return changed("OBJ.PURGE", id) }

// AddLink adds a link, or replaces its time and data.
func AddLink(id1 int64, linkType string, id2 int64) *Write[Put] {
	return put("LINK.ADD", id1, linkType, id2)
}

// DeleteLink deletes a link and its inverse.
func DeleteLink(id1 int64, linkType string, id2 int64) *Write[Changed] {
	return changed("LINK.DEL", id1, linkType, id2)
}

// RetypeLink moves a link to another of id1's lists, in one step.
func RetypeLink(id1 int64, linkType string, id2 int64, newType string) *Write[Changed] {
	return changed("LINK.RETYPE", id1, linkType, id2, newType)
}

// CheckLink makes its block fail with ErrConflict unless the link, after the earlier writes, is as exists says.
func CheckLink(id1 int64, linkType string, id2 int64, exists bool) *Write[Changed] {
	if exists {
		return changed("LINK.CHECK", id1, linkType, id2, "EXISTS")
	}
	return changed("LINK.CHECK", id1, linkType, id2, "ABSENT")
}

// CheckObject is as [CheckLink], for an object.
func CheckObject(id int64, exists bool) *Write[Changed] {
	if exists {
		return changed("OBJ.CHECK", id, "EXISTS")
	}
	return changed("OBJ.CHECK", id, "ABSENT")
}

// CheckVersion makes its block fail with ErrConflict unless the object is at this version. An absent one is at 0.
func CheckVersion(id, version int64) *Write[Changed] {
	return changed("OBJ.CHECK", id, "VERSION", version)
}

// IncrementLink adds to a link's time, which starts at 0 and never goes below it. The type must have no inverse.
func IncrementLink(id1 int64, linkType string, id2, delta int64) *Write[Incremented] {
	decode := func(time, version int64) Incremented { return Incremented{time, version} }
	return &Write[Incremented]{words: []any{"LINK.INCR", id1, linkType, id2, delta}, decode: decode}
}

// ClearLinks deletes all of a list's links, and their inverses, in the background. It is not for blocks.
func ClearLinks(id1 int64, linkType string) *Write[Cleared] {
	decode := func(count, version int64) Cleared { return Cleared{count, version} }
	return &Write[Cleared]{words: []any{"LINK.CLEAR", id1, linkType}, decode: decode}
}

// ReplaceLinks makes these links the whole list, in one step. The type must have no inverse. It is not for blocks.
func ReplaceLinks(id1 int64, linkType string, links []Link) *Write[Cleared] {
	write := ClearLinks(id1, linkType)
	write.words = []any{"LINK.REPLACE", id1, linkType, len(links)}
	for _, link := range links {
		write.words = append(write.words, link.ID2, link.Time, string(link.Data))
	}
	return write
}

func added(words ...any) *Write[Added] {
	return &Write[Added]{words: words, decode: func(id, version int64) Added { return Added{id, version} }}
}

func put(words ...any) *Write[Put] {
	return &Write[Put]{words: words, decode: func(result, version int64) Put { return Put{result != 0, version} }}
}

func changed(words ...any) *Write[Changed] {
	decode := func(result, version int64) Changed { return Changed{result != 0, version} }
	return &Write[Changed]{words: words, decode: decode}
}
