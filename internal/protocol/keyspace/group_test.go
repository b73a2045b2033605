package keyspace_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func TestGroupPrefixSelectsExactlyItsGroupInItsSlot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pieces := []string{"{", "}", "|", "%", "%7C", "%25", "=", "+", "1", "10", "v:", "{v:1}"}
	var prefixes []string
	groupKeys := map[string]bool{}
	for len(groupKeys) < 5000 {
		groupKey := "v:"
		for range random.IntN(5) {
			groupKey += pieces[random.IntN(len(pieces))]
		}
		if groupKeys[groupKey] {
			continue
		}
		groupKeys[groupKey] = true
		prefix := keyspace.AppendGroupPrefix(nil, []byte(groupKey))
		key := keyspace.AppendOrderedKey(nil, []byte(groupKey), []byte{0xFF}, []byte("t:{x}|%25"))
		if !keyspace.IsPartitionPrefix(keyspace.GetPartitionPrefix(prefix)) || string(keyspace.GetTable(key)) != "v" ||
			keyspace.ComputeSlot(key) != keyspace.ComputeSlot([]byte(groupKey)) ||
			!bytes.Equal(keyspace.GetGroupPrefix(key), prefix) {
			t.Fatalf("group %q has prefix %q and key %q", groupKey, prefix, key)
		}
		if printable := string(keyspace.AppendPrintableKey(nil, key)); printable != groupKey+"|zk|t:{x}|%25" {
			t.Fatalf("group %q has the printable key %q", groupKey, printable)
		}
		prefixes = append(prefixes, string(prefix))
	}
	slices.Sort(prefixes)
	for i := 1; i < len(prefixes); i++ {
		if bytes.HasPrefix([]byte(prefixes[i]), []byte(prefixes[i-1])) {
			t.Fatalf("prefix %q also selects the group of %q", prefixes[i-1], prefixes[i])
		}
	}
}

func TestOrderedKeysFollowRankAndThenInputKey(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	generateRow := func() (rank, inputKey []byte) {
		for range random.IntN(5) {
			rank = append(rank, []byte{0, 1, 0x7F, 0x81, 0xFF}[random.IntN(5)])
		}
		return append(rank, 0x80), []byte{'t', ':', byte(random.IntN(3))}
	}
	for range 20_000 {
		rankA, inputA := generateRow()
		rankB, inputB := generateRow()
		keyA := keyspace.AppendOrderedKey(nil, []byte("v:1"), rankA, inputA)
		keyB := keyspace.AppendOrderedKey(nil, []byte("v:1"), rankB, inputB)
		if bytes.Compare(keyA, keyB) != bytes.Compare(slices.Concat(rankA, inputA), slices.Concat(rankB, inputB)) {
			t.Fatalf("keys %q and %q do not have the order of ranks %x and %x", keyA, keyB, rankA, rankB)
		}
	}
}
