package resp

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
)

// useInputMemory stands for other clients that hold byteCount bytes.
func useInputMemory(f *fixture, byteCount int) *memory.InputReservation {
	others := &memory.InputReservation{Budget: &f.env.InputMemory}
	others.Resize(byteCount)
	return others
}

func TestOpenTransactionIsChargedAsInput(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		queueWrites := func() {
			require.Equal(t, "OK", c.runCommand("MULTI"))
			for range 100 {
				require.Equal(t, "QUEUED", c.runCommand("SET price:a "+strings.Repeat("v", 10_000)))
			}
			synctest.Wait()
		}
		for _, lastCommand := range []string{"EXEC", "DISCARD", "RESET", "PING"} {
			queueWrites()
			require.Greater(t, f.env.InputMemory.GetUsedBytes(), 900_000)
			c.runCommand(lastCommand)
			synctest.Wait()
			require.Zero(t, f.env.InputMemory.GetUsedBytes(), lastCommand)
		}
		require.Equal(t, "OK", c.runCommand("DISCARD"))

		others, index := useInputMemory(f, memory.MaxInputBytes), f.cache.GetIndex()
		queueWrites()
		require.Regexp(t, "^-EXECABORT .*overloaded: the large requests of all clients", c.runCommand("EXEC"))
		require.Equal(t, index, f.cache.GetIndex())
		require.Equal(t, "[OK]", c.runCommands("MULTI", "SET price:a 1", "EXEC")[2])

		others.Resize(0)
		queueWrites()
		require.NoError(t, c.socket.Close())
		synctest.Wait()
		require.Zero(t, f.env.InputMemory.GetUsedBytes())
	})
}

func TestLargeInputTimesOutOnlyUnderPressure(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, incomplete *client) {
		command, transaction := encodeCommand("SET", "price:a", strings.Repeat("v", 1<<20)), f.dialClient()
		incomplete.sendRaw(command[:len(command)/2])
		transaction.sendRaw(encodeCommand("MULTI") + command)
		transaction.readReplies(2)
		time.Sleep(memory.InputTimeout + 5*time.Second)
		require.Greater(t, f.env.InputMemory.GetUsedBytes(), 1<<20)

		others, recent := useInputMemory(f, memory.MaxInputBytes/2), f.dialClient()
		recent.sendRaw(command[:len(command)/2])
		incomplete.requireClosed()
		transaction.requireClosed()
		recent.sendRaw(command[len(command)/2:])
		require.Equal(t, []string{"OK"}, recent.readReplies(1))
		others.Resize(0)
		synctest.Wait()
		require.Zero(t, f.env.InputMemory.GetUsedBytes())
	})
}

func TestIncompleteCommandIsChargedOnlyIfItKeepsItsBuffer(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		command := encodeCommand("SET", "price:a", strings.Repeat("v", 10_000))
		c.sendRaw(command[:100])
		synctest.Wait()
		require.Zero(t, f.env.InputMemory.GetUsedBytes())

		others := useInputMemory(f, memory.MaxInputBytes)
		c.sendRaw(command[100:9000])
		synctest.Wait()
		require.Equal(t, memory.MaxInputBytes+inputBufferBytes, f.env.InputMemory.GetUsedBytes())
		c.sendRaw(command[9000:])
		require.Equal(t, []string{"OK"}, c.readReplies(1))

		others.Resize(memory.MaxInputBytes + memory.MaxInputBytes/4)
		require.Equal(t, "OK", c.runCommand("SET price:a 1"))
		c.sendRaw(command[:9000])
		require.Regexp(t, "^-ERR overloaded", c.readReplies(1)[0])
		c.requireClosed()
	})
}

func TestPipelineUnderPressureReadsEachValueInItsTurn(t *testing.T) {
	const valueCount = 100
	f, value := newTCPFixture(t), strings.Repeat("v", 120_000)
	f.cache.SetRows("rec:a", value)
	others := memory.Reservation{Budget: &f.env.ReplyMemory}
	others.Resize(memory.MaxReplyBytes - 1<<20)
	c := f.dialClient()
	c.sendCommands(slices.Repeat([]string{"GET rec:a"}, valueCount)...)
	for i := range valueCount {
		reply := c.readReplies(1)[0]
		require.True(t, reply == value, "reply %d: %.80s", i, reply)
	}
}

func TestEchoIsLimited(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		value := strings.Repeat("v", keyspace.MaxValueBytes)
		require.Len(t, c.runCommand("ECHO "+value), len(value))
		(&memory.Reservation{Budget: &f.env.ReplyMemory}).Resize(2 * memory.MaxReplyBytes)
		for _, command := range []string{"ECHO ", "PING ", "COMMAND GETKEYS GET "} {
			require.Regexp(t, "^-ERR .*above the limit of 4194304 bytes", c.runCommand(command+value+"v"))
			require.Regexp(t, "^-ERR overloaded", c.runCommand(command+value))
			require.Contains(t, c.runCommand(command+"small"), "small")
		}
	})
}

func TestTransactionOfReadsIsRefusedWhole(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("price:a", "349")
		runTransaction := func(reads ...string) string {
			c.runCommand("MULTI")
			for commands := range slices.Chunk(reads, 1000) {
				c.runCommands(commands...)
			}
			return c.runCommand("EXEC")
		}
		require.Regexp(t, "^-ERR .*unknown", runTransaction("GET price:a", "GET unknown:a"))
		require.Regexp(t, "^-ERR key_count=10001 exceeds", runTransaction(slices.Repeat([]string{"GET price:a"}, keyspace.MaxBatchKeys+1)...))
		require.Equal(t, keyspace.MaxBatchKeys, strings.Count(runTransaction(slices.Repeat([]string{"GET price:a"}, keyspace.MaxBatchKeys)...), "349"))
	})
}
