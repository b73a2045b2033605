package main

import (
	"context"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/betterfield/freshpath"
)

type rangeCommand struct {
	Prefix string `arg:"" help:"Such as 'order:{u42}:', or the key of a group of a view with order_by."`
	sessionFlags
	Limit   int           `default:"100" help:"The most rows of a page, up to 1000."`
	Cursor  string        `help:"Continue after the page that printed this cursor."`
	Reverse bool          `help:"Read in descending order."`
	All     bool          `help:"Print every page. Each is its own snapshot."`
	Budget  time.Duration `help:"Tighten the budget of the prefix's path."`
}

// pageOutput is the JSON form of a page.
type pageOutput struct {
	Status          string      `json:"status"`
	Rows            []rowOutput `json:"rows"`
	NextCursor      *string     `json:"next_cursor"`
	AsOf            uint64      `json:"as_of"`
	AgeMilliseconds int64       `json:"age_ms"`
	TTLMilliseconds int64       `json:"ttl_ms"`
}

// rowOutput has the fields of readOutput.
type rowOutput struct {
	Key         string  `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	Version     uint64  `json:"version"`
}

func (c *rangeCommand) Run(ctx context.Context) error {
	if c.Budget < 0 {
		return exitError{errors.New("--budget must be positive"), exitUsage}
	}
	options := []freshpath.RangeOption{freshpath.WithLimit(c.Limit)}
	if c.Budget > 0 {
		options = append(options, freshpath.WithBudget(c.Budget))
	}
	if c.Reverse {
		options = append(options, freshpath.WithReverse())
	}
	return c.runSession(ctx, func(session *freshpath.Session) error {
		for cursor := c.Cursor; ; {
			page, err := session.GetRange(ctx, c.Prefix, append(options, freshpath.WithCursor(cursor))...)
			if errors.Is(err, freshpath.ErrStale) {
				return exitError{trimmedError{err}, exitRefused}
			} else if err != nil {
				return err
			}
			if err := c.printPage(&page); err != nil || !c.All || page.NextCursor == "" {
				return err
			}
			cursor = page.NextCursor
		}
	})
}

func (c *rangeCommand) printPage(page *freshpath.Page) error {
	label := newReadOutput("", freshpath.Result{AsOf: page.AsOf, Age: page.Age, TTL: page.TTL, Degraded: page.Degraded})
	if !c.JSON {
		var text []byte
		for _, row := range page.Rows {
			text = fmt.Appendf(text, "%s = %s  version=%d\n",
				formatValue(true, []byte(row.Key)), formatValue(true, row.Value), row.Version)
		}
		text = fmt.Appendf(text, "  %s  rows=%d age=%dms ttl=%dms as_of=%d", label.Status, len(page.Rows),
			label.AgeMilliseconds, label.TTLMilliseconds, label.AsOf)
		if page.NextCursor != "" {
			text = fmt.Appendf(text, " next_cursor=%s", page.NextCursor)
		}
		_, err := fmt.Printf("%s\n", text)
		return err
	}
	output := pageOutput{
		Status: label.Status, Rows: []rowOutput{}, AsOf: label.AsOf,
		AgeMilliseconds: label.AgeMilliseconds, TTLMilliseconds: label.TTLMilliseconds,
	}
	if page.NextCursor != "" {
		output.NextCursor = &page.NextCursor
	}
	for _, row := range page.Rows {
		result := newReadOutput(row.Key, freshpath.Result{Value: row.Value, Found: true})
		added := rowOutput{Key: row.Key, Value: result.Value, ValueBase64: result.ValueBase64, Version: row.Version}
		if !utf8.ValidString(row.Key) {
			added.Key, added.KeyBase64 = "", []byte(row.Key)
		}
		output.Rows = append(output.Rows, added)
	}
	return printJSON(output)
}
