package yamlfile

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"
)

// ParseString returns the text of a scalar, or "" if the field is unset.
func (f Field) ParseString() string {
	text, _ := f.getText("a single value")
	return text
}

func (f Field) getText(description string) (text string, isPresent bool) {
	if !f.checkKind(yaml.ScalarNode, description) {
		return "", false
	}
	return strings.TrimSpace(f.Node.Value), true
}

// ParseChoice returns the one of choices that the field names in any letter case, or fallback if it is unset.
func ParseChoice[T ~string](f Field, fallback T, choices ...T) T {
	text, isPresent := f.getText("a single value")
	if !isPresent {
		return fallback
	}
	if choice := T(strings.ToLower(text)); slices.Contains(choices, choice) {
		return choice
	}
	names := make([]string, len(choices))
	for i, choice := range choices {
		names[i] = string(choice)
	}
	f.Fail("unknown value %.80q; %s", text, SuggestName(text, names))
	return fallback
}

// ParseBool returns a boolean, or fallback if the field is unset.
func (f Field) ParseBool(fallback bool) bool {
	choice := ParseChoice(f, strconv.FormatBool(fallback), "true", "false", "yes", "no")
	return choice == "true" || choice == "yes"
}

// ParseInt returns a decimal integer from minimum to maximum, or fallback if the field is unset.
func (f Field) ParseInt(fallback, minimum, maximum int) int {
	text, isPresent := f.getText("an integer")
	if !isPresent {
		return fallback
	}
	value, err := strconv.Atoi(strings.ReplaceAll(text, "_", ""))
	if err != nil || value < minimum || value > maximum {
		f.Fail("expected an integer from %d to %d, found %.80q", minimum, maximum, text)
		return fallback
	}
	return value
}

// ParseSize returns a number of bytes, or fallback if the field is unset. KB, MB and GB are powers
// of 1,000; KiB, MiB and GiB are powers of 1,024.
func (f Field) ParseSize(fallback int64) int64 {
	text, isPresent := f.getText("a size")
	if !isPresent {
		return fallback
	}
	size, err := humanize.ParseBytes(strings.ReplaceAll(text, "_", ""))
	// ParseBytes drops commas, which would read "1,5GiB" as 15 GiB.
	if err != nil || size > math.MaxInt64/4 || strings.Contains(text, ",") {
		f.Fail("expected a size such as 512MiB, 1.5GiB or 1048576, found %.80q", text)
		return fallback
	}
	return int64(size)
}

var (
	durationTerm  = regexp.MustCompile(`^([0-9]*\.?[0-9]+) *([a-z]+) *`)
	durationUnits = map[string]time.Duration{
		"ms": time.Millisecond, "millisecond": time.Millisecond, "milliseconds": time.Millisecond,
		"s": time.Second, "sec": time.Second, "second": time.Second, "seconds": time.Second,
		"m": time.Minute, "min": time.Minute, "minute": time.Minute, "minutes": time.Minute,
		"h": time.Hour, "hour": time.Hour, "hours": time.Hour,
		"d": 24 * time.Hour, "day": 24 * time.Hour, "days": 24 * time.Hour,
	}
)

// ParseDuration returns a duration from minimum to maximum, or fallback if the field is unset.
func (f Field) ParseDuration(fallback, minimum, maximum time.Duration) time.Duration {
	text, isPresent := f.getText("a duration")
	if !isPresent {
		return fallback
	}
	nanoseconds, isValid := parseNanoseconds(strings.ToLower(text))
	switch {
	case !isValid:
		f.Fail("expected a duration with a unit, such as 250ms, 5s, 10m, 1h30m or 7d, found %.80q", text)
	case nanoseconds < float64(minimum) || nanoseconds > float64(maximum):
		f.Fail("expected a duration from %s to %s, found %.80q", FormatDuration(minimum), FormatDuration(maximum), text)
	default:
		return time.Duration(math.Round(nanoseconds))
	}
	return fallback
}

func parseNanoseconds(text string) (nanoseconds float64, isValid bool) {
	if text == "0" {
		return 0, true
	}
	for {
		term := durationTerm.FindStringSubmatch(text)
		if term == nil || durationUnits[term[2]] == 0 {
			return 0, false
		}
		count, err := strconv.ParseFloat(term[1], 64)
		nanoseconds += count * float64(durationUnits[term[2]])
		if text = text[len(term[0]):]; text == "" || err != nil {
			return nanoseconds, err == nil
		}
	}
}

// FormatDuration is time.Duration.String without trailing zero terms: "10m" for "10m0s".
func FormatDuration(duration time.Duration) string {
	text := duration.String()
	if strings.HasSuffix(text, "m0s") {
		text = strings.TrimSuffix(text, "0s")
	}
	if strings.HasSuffix(text, "h0m") {
		text = strings.TrimSuffix(text, "0m")
	}
	return text
}
