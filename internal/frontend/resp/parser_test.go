package resp

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// parseFragments feeds input to one parser in pieces of fragmentLength bytes.
func parseFragments(input string, fragmentLength int) (commands [][]string, err error) {
	var p parser
	var buffer []byte
	for len(input) > 0 {
		length := min(len(input), fragmentLength)
		buffer, input = append(bytes.Clone(buffer), input[:length]...), input[length:]
		for len(buffer) > 0 {
			arguments, length, err := p.parseCommand(buffer, nil)
			if err != nil {
				return commands, err
			}
			if length == 0 {
				break
			}
			command := []string{}
			for _, argument := range arguments {
				command = append(command, string(argument))
			}
			commands, buffer = append(commands, command), buffer[length:]
		}
	}
	return commands, nil
}

func TestParserRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.SliceOf(rapid.String()), 1, 5).Draw(t, "commands")
		input := ""
		for _, command := range expected {
			input += encodeCommand(command...)
		}
		actual, err := parseFragments(input, rapid.IntRange(1, 100).Draw(t, "fragmentLength"))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestInlineCommands(t *testing.T) {
	actual, err := parseFragments("PING\n\r\n  SET\tk \"a b\\n\\x41\\\"\\xZZ\" 'it\\'s\\n' x\"y z\" \"\" \r\n", 3)
	require.NoError(t, err)
	require.Equal(t, [][]string{{"PING"}, {}, {"SET", "k", "a b\nA\"xZZ", `it's\n`, "xy z", ""}}, actual)
}

func TestMalformedInputNamesItsCause(t *testing.T) {
	for input, expected := range map[string]string{
		"*x\r\n":                            "invalid length",
		"*1\r\n$-1\r\n":                     "invalid length",
		"*1\r\n$99999999999":                "invalid length",
		"*1\r\n:1\r\n":                      "expected '$'",
		"*1\r\n$1\r\nabc":                   "expected CRLF",
		"*160001\r\n":                       "argument count=160001 exceeds the limit",
		"*1\r\n$40000000\r\n":               "exceeds the limit of 33554432",
		"GET \"a\n":                         "unbalanced quotes",
		"GET 'a'b\n":                        "unbalanced quotes",
		strings.Repeat("a", maxInlineBytes): "inline command exceeds the limit",
	} {
		_, err := parseFragments(input, 1000)
		require.ErrorContains(t, err, expected, "input=%.40q", input)
	}
}

func FuzzParseFragmented(f *testing.F) {
	f.Add(encodeCommand("GET", "price:a")+encodeCommand("SET", "", "\r\n")+"*0\r\n", uint8(0))
	f.Add(encodeCommand("MGET", "price:sku881", "price:sku8", "a", "price:sku8")+"*1\r\n$10\r\n0123456789x\r\n", uint8(0))
	f.Add("SET a \"b\\x00\" 'c'\r\nPING\n*2\r\n$1\r\na\r\n$-1\r\n", uint8(2))
	f.Fuzz(func(t *testing.T, input string, fragmentLength uint8) {
		expected, expectedErr := parseFragments(input, len(input))
		actual, actualErr := parseFragments(input, 1+int(fragmentLength))
		require.Equal(t, expected, actual)
		require.Equal(t, expectedErr, actualErr)
	})
}

// FuzzParseGets compares parseGets with parseCommand.
func FuzzParseGets(f *testing.F) {
	f.Add(encodeCommand("GET", "price:sku881") + encodeCommand("get", "price:sku8") + encodeCommand("gEt", strings.Repeat("k", 99)) + encodeCommand("GET", strings.Repeat("k", 100)))
	f.Add(encodeCommand("GET", "price:sku881") + encodeCommand("DEL", "price:sku881"))
	f.Add("*2\r\n$3\r\nGET\r\n$1:\r\n01234567890123456789\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		keys, length := new(parser).parseGets([]byte(input), nil)
		// Single bytes take the general path through each command first.
		commands, err := parseFragments(input[:length], 1)
		require.NoError(t, err)
		require.Len(t, commands, len(keys))
		for i, command := range commands {
			require.Equal(t, []string{"GET", string(keys[i])}, append([]string{strings.ToUpper(command[0])}, command[1:]...))
		}
	})
}
