package liana

import (
	"context"
	"fmt"
	"math"
)

// ByID is an answer for each id.
type ByID[T any] struct {
	// IDs are in the order of the links that they came from.
	IDs []int64
	Of  map[int64]T
}

// MergedLink is a link of a merge, with the list that it is from.
type MergedLink struct {
	ID1, Version int64
	Link
}

// Step is a read that takes its ids from the links that another returns. Make one with [Each].
type Step[T any] struct {
	// Value is the answer, once a plan that was given this step has succeeded.
	Value  T
	words  []any
	decode func(*decoder, any) T
}

// AnyStep is a [Step] or a [Query] of any type.
type AnyStep interface {
	step() []any
	setAnswer(*decoder, any)
}

func (q *Query[T]) step() []any                    { return q.words }
func (s *Step[T]) step() []any                     { return s.words }
func (s *Step[T]) setAnswer(d *decoder, reply any) { s.Value = s.decode(d, reply) }

// IDs are the id2s that a step will return. Most methods read one thing for each of them.
type IDs struct {
	source        AnyStep
	offset, limit int64
}

// Each stands for the id2s of the links that source returns, in order and once each. They may be up to 1,000.
func Each(source AnyStep) IDs { return IDs{source, 0, math.MaxInt64} }

// Part keeps limit of the source's ids, after skipping offset of them.
func (ids IDs) Part(offset, limit int64) IDs { return IDs{ids.source, offset, limit} }

// Obj reads [Obj] for each id.
func (ids IDs) Obj() *Step[ByID[*Object]] { return byID(ids, Obj(0).words, (*decoder).object) }

// Count reads [Count] for each id.
func (ids IDs) Count(linkType string) *Step[ByID[Length]] { return forEach(ids, Count(0, linkType)) }

// Newest reads [Newest] for each id.
func (ids IDs) Newest(linkType string, offset, limit int64) *Step[ByID[Page]] {
	return forEach(ids, Newest(0, linkType, offset, limit))
}

// Between reads [Between] for each id.
func (ids IDs) Between(linkType string, high, low, limit int64) *Step[ByID[Page]] {
	return forEach(ids, Between(0, linkType, high, low, limit))
}

// After reads [After] for each id.
func (ids IDs) After(linkType string, last Link, limit int64) *Step[ByID[Page]] {
	return forEach(ids, After(0, linkType, last, limit))
}

// Oldest reads [Oldest] for each id.
func (ids IDs) Oldest(linkType string, offset, limit int64) *Step[ByID[Page]] {
	return forEach(ids, Oldest(0, linkType, offset, limit))
}

// Before reads [Before] for each id.
func (ids IDs) Before(linkType string, last Link, limit int64) *Step[ByID[Page]] {
	return forEach(ids, Before(0, linkType, last, limit))
}

// Since reads [Since] for each id.
func (ids IDs) Since(linkType string, time, max int64) *Step[ByID[Recent]] {
	return forEach(ids, Since(0, linkType, time, max))
}

// OneLink reads [OneLink] for each id.
func (ids IDs) OneLink(linkType string, id2 int64) *Step[ByID[*Link]] {
	return forEach(ids, OneLink(0, linkType, id2))
}

// LinkedFrom reads the links from id1 to these ids, by id2, as in "which of these posts have I liked?".
func (ids IDs) LinkedFrom(id1 int64, linkType string) *Step[ByID[Link]] {
	return &Step[ByID[Link]]{words: []any{"LINK", id1, linkType, ids}, decode: func(d *decoder, reply any) ByID[Link] {
		links := ByID[Link]{Of: map[int64]Link{}}
		for _, link := range d.page(reply).Links {
			links.IDs, links.Of[link.ID2] = append(links.IDs, link.ID2), link
		}
		return links
	}}
}

// Merge reads the newest links of all these ids' lists together, or those that follow after if that is not nil.
func (ids IDs) Merge(linkType string, after *Link, limit int64) *Step[[]MergedLink] {
	if after == nil {
		after = &Link{ID2: math.MaxInt64, Time: math.MaxInt64}
	}
	words := []any{"MERGE", ids, linkType, after.Time, after.ID2, limit}
	return &Step[[]MergedLink]{words: words, decode: func(d *decoder, reply any) []MergedLink {
		rows := d.list(reply, 0)
		links := make([]MergedLink, len(rows))
		for at, row := range rows {
			fields := d.list(row, 5)
			links[at] = MergedLink{d.number(fields[0]), d.number(fields[1]), d.link(fields[2:])}
		}
		return links
	}}
}

func forEach[T any](ids IDs, pattern *Query[T]) *Step[ByID[T]] {
	return byID(ids, pattern.words, func(d *decoder, _ int64, reply any) T { return pattern.decode(d, reply) })
}

func byID[T any](ids IDs, pattern []any, decode func(*decoder, int64, any) T) *Step[ByID[T]] {
	words := append([]any{pattern[0], ids}, pattern[2:]...)
	return &Step[ByID[T]]{words: words, decode: func(d *decoder, reply any) ByID[T] {
		rows := d.list(reply, 0)
		answers := ByID[T]{make([]int64, len(rows)), make(map[int64]T, len(rows))}
		for at, row := range rows {
			pair := d.list(row, 2)
			id := d.number(pair[0])
			answers.IDs[at], answers.Of[id] = id, decode(d, id, pair[1])
		}
		return answers
	}}
}

// Plan answers queries, and steps that take their ids from others, in one round trip, and sets the Value of each.
// A source that is not among them is read, but gets no Value.
func (s *Session) Plan(ctx context.Context, steps ...AnyStep) error {
	return s.PlanWith(ctx, ReadOptions{}, steps...)
}

// PlanWith is [Session.Plan] with options.
func (s *Session) PlanWith(ctx context.Context, options ReadOptions, steps ...AnyStep) error {
	if len(steps) == 0 {
		return nil
	}
	p := plan{places: map[string]int{}}
	places, isWanted := make([]int, len(steps)), map[int]bool{}
	for at, step := range steps {
		places[at] = p.place(step)
		isWanted[places[at]] = true
	}
	words := []any{"PLAN"}
	for at, step := range p.steps {
		if !isWanted[at] {
			words = append(words, "QUIET")
		}
		words = append(words, step...)
	}
	reply, err := s.read(ctx, words, options)
	if err != nil {
		return err
	}
	var d decoder
	replies := d.list(reply, len(p.steps))
	for at, step := range steps {
		step.setAnswer(&d, replies[places[at]])
	}
	return d.err
}

// A plan has the words of its steps, in the order of the command.
type plan struct {
	steps [][]any
	// The index of each step, by its words, so that equal steps are read once.
	places map[string]int
}

// place adds the step, after the one that it takes its ids from.
func (p *plan) place(step AnyStep) int {
	words := append([]any(nil), step.step()...)
	for at, word := range words {
		if ids, isRef := word.(IDs); isRef {
			words[at] = fmt.Sprintf("@%d:%d:%d", p.place(ids.source)+1, ids.offset, ids.limit)
		}
	}
	key := fmt.Sprintln(words...)
	if _, isPlaced := p.places[key]; !isPlaced {
		p.places[key], p.steps = len(p.steps), append(p.steps, words)
	}
	return p.places[key]
}
