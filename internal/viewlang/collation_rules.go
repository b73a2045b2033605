package viewlang

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
)

// These tables hold the rules of ICU that the package collate lacks. TestCollationsEqualICU checks them.
var (
	// equivalentLocales maps a locale that collate lacks to one with the same alphabet.
	equivalentLocales = map[string]string{
		"nb-Latn": "nn", "no-Latn": "nn", "bs-Latn": "hr", "sr-Latn": "hr", "gl-Latn": "es", "ceb-Latn": "fil",
	}
	// unsupportedLocales have rules that collate lacks, or has in an obsolete version.
	unsupportedLocales = strings.Fields("az blo bo br dsb dz et fa-AF fy haw hsb kk-Arab ku lkt lv smn th tk ug uz " +
		"wae wo yue")
	// differingLocales order common letters otherwise than ICU does: й and і, the forms of alef, or a kana before ー.
	differingLocales = strings.Fields("ar bs-Cyrl ja mk sr-Cyrl")
	// reorderingLanguages order their own script before all others.
	reorderingLanguages = strings.Fields("am ar as be bg bn bs chr el fa gu he hi hr hy ja ka kk km kn ko kok ky lo " +
		"mk ml mn mr my ne or pa ps ru si sr ta te th uk ur yi zh")
	// scriptRanges holds, for a script, the ranges of the root order that come first. Each is a pair of letters: the
	// first of the range, and the first after it, if any. An entry for a locale overrides that of its script.
	scriptRanges = map[string]string{
		"Latn": "aα аⰰ", "Grek": "αⲁ", "Cyrl": "аⰰ", "Geor": "აա", "Armn": "աא", "Hebr": "אࠀ", "Arab": "ءܐ", "Ethi": "ሀॐ",
		"Deva": "ॐꯀ", "Beng": "অੴ ॐꯀ", "Guru": "ੴૐ ॐꯀ ءܐ", "Gujr": "ૐଅ ॐꯀ", "Orya": "ଅௐ ॐꯀ", "Taml": "ௐఅ ॐꯀ",
		"Telu": "అಅ ॐꯀ", "Knda": "ಅഅ ॐꯀ", "Sinh": "අꯀ ॐꯀ", "Thai": "กໞ", "Laoo": "ໞꪀ", "Mymr": "ကក",
		"Khmr": "កᥐ", "Cher": "Ꭰᐁ", "Jpan": "aα ぁㄅ 𓀀", "Kore": "ᄀぁ 𓀀",
		"Hans": "𓀀", "Hant": "𓀀 ㄅꀀ", "Mlym": "അඅ aα ॐঅ ءܐ ௐఅ ಅഅ అಅ ॐꯀ",
		"ne-Deva": "ॐঅ", "hi-Latn": "ॐꯀ", "kok-Latn": "ॐꯀ", "pa-Arab": "ੴૐ ॐꯀ ءܐ",
	}
	// collationOptions holds the supported values of each key of a tag's extension u, except co.
	collationOptions = map[string][]string{
		"kn": {"true", "false"}, "kb": {"true", "false"}, "kf": {"upper", "false"}, "ks": {"level1", "level2", "level3"},
	}
)

// collationRules are those that a language tag names.
type collationRules struct {
	// tag holds the rules that collate implements.
	tag                     language.Tag
	isUpperFirst, isNumeric bool
	differsFromICU          bool
	// weightRanges are the ranges of primary weights that precede all others, in order. Each excludes its end.
	weightRanges [][2]string
}

// CheckCollation fails unless name is a valid value of `collate`.
func CheckCollation(name string) error {
	_, err := parseCollation(name)
	return err
}

// findCollationRules fails if tag names a rule that is not implemented, which collate would ignore.
func findCollationRules(tag language.Tag) (rules collationRules, _ error) {
	base, _, region := tag.Raw()
	script, _ := tag.Script()
	locales := []string{base.String(), fmt.Sprint(base, "-", script), fmt.Sprint(base, "-", region)}
	matchesLocale := func(names ...string) bool {
		return slices.ContainsFunc(locales, func(locale string) bool { return slices.Contains(names, locale) })
	}
	if matchesLocale(unsupportedLocales...) || len(tag.Variants()) > 0 {
		return rules, fmt.Errorf("the order of the language %s is not supported; use another language, or `bytes`", tag)
	}
	options, err := parseCollationOptions(tag)
	if err != nil {
		return rules, err
	}
	if matchesLocale("fr-CA") {
		options["kb"] = cmp.Or(options["kb"], "true")
	}
	rules.isUpperFirst = cmp.Or(options["ks"], "level3") == "level3" &&
		(options["kf"] == "upper" || options["kf"] == "" && matchesLocale("da", "mt"))
	rules.isNumeric = options["kn"] == "true"
	// The German phone book differs in Ä and æ.
	rules.differsFromICU = matchesLocale(differingLocales...) || options["co"] == "phonebk"
	locale, _, _ := strings.Cut(tag.String(), "-u-")
	rules.tag = language.Make(cmp.Or(equivalentLocales[locales[1]], locale))
	for key, value := range options {
		if rules.tag, err = rules.tag.SetTypeForKey(key, value); err != nil {
			return rules, err
		}
	}
	if matchesLocale(reorderingLanguages...) {
		rules.weightRanges = listWeightRanges(cmp.Or(scriptRanges[locales[1]], scriptRanges[script.String()]))
	}
	return rules, nil
}

func parseCollationOptions(tag language.Tag) (map[string]string, error) {
	options := map[string]string{}
	for _, extension := range tag.Extensions() {
		for tokens := extension.Tokens()[1:]; len(tokens) > 0; {
			key, value := tokens[0], "true"
			if tokens = tokens[1:]; len(tokens) > 0 && len(tokens[0]) > 2 {
				value, tokens = tokens[0], tokens[1:]
			}
			isSupported := slices.Contains(collationOptions[key], value) || key == "co" && hasCollationType(tag, value)
			if options[key] = value; !isSupported || extension.Type() != 'u' {
				return nil, fmt.Errorf("the option %s-%s of %.80s is not supported; the options are kn, kb, kf-upper, "+
					"ks-level1 to ks-level3, and co where the language has that order, as in de-u-co-phonebk", key, value, tag)
			}
		}
	}
	return options, nil
}

func hasCollationType(tag language.Tag, collationType string) bool {
	base, _ := tag.Base()
	return slices.ContainsFunc(collate.Supported(), func(supported language.Tag) bool {
		supportedBase, _ := supported.Base()
		return supportedBase == base && supported.TypeForKey("co") == collationType
	})
}

func listWeightRanges(letterPairs string) [][2]string {
	root := collate.New(language.Und)
	getWeight := func(letter rune) string {
		weight, _ := cutPrimaryWeight(root.KeyFromString(&collate.Buffer{}, string(letter)))
		return string(weight)
	}
	// Punctuation, symbols and digits precede every script.
	ranges := [][2]string{{"", getWeight('a')}}
	for pair := range strings.FieldsSeq(letterPairs) {
		bounds := [2]string{1: "\xff\xff\xff\xff"}
		for i, letter := range []rune(pair) {
			bounds[i] = getWeight(letter)
		}
		ranges = append(ranges, bounds)
	}
	return ranges
}

// cutPrimaryWeight returns a nil weight at the end of the primary level of a key of collate. A weight has 2 bytes, or
// 3 if its first bit is set. Two zero bytes separate the levels.
func cutPrimaryWeight(key []byte) (weight, rest []byte) {
	if len(key) == 0 || key[0]|key[1] == 0 {
		return nil, key
	}
	length := 2 + key[0]>>7
	return key[:length], key[length:]
}

// appendAdjustedKey appends key, which collate has computed for text, with the order of scripts and of letter cases.
func (r *collationRules) appendAdjustedKey(buffer, key []byte, text string) []byte {
	for r.weightRanges != nil {
		weight, rest := cutPrimaryWeight(key)
		if weight == nil {
			break
		}
		index := slices.IndexFunc(r.weightRanges, func(bounds [2]string) bool {
			return bounds[0] <= string(weight) && string(weight) < bounds[1]
		})
		// The index -1 becomes the highest byte.
		buffer, key = append(append(buffer, byte(index)), weight...), rest
	}
	if r.isUpperFirst {
		// No tertiary weight has a zero byte.
		tertiaryStart := bytes.LastIndexByte(key, 0) + 1
		buffer, key = append(buffer, key[:tertiaryStart]...), key[tertiaryStart:]
		for _, character := range text {
			if unicode.IsUpper(character) {
				buffer = append(buffer, 1)
			} else if unicode.IsLower(character) {
				buffer = append(buffer, 2)
			}
		}
		buffer = append(buffer, 0)
	}
	return append(buffer, key...)
}
