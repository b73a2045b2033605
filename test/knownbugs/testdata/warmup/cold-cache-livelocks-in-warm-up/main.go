// The load of the script: pipelined FMGET commands at a constant rate, each with one random key of every table.
// It prints one JSON line with the outcomes of the commands that were due in each second.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const replyTimeout, redialDelay = 3 * time.Second, 20 * time.Millisecond

var (
	address         = flag.String("address", "", "resp_address of the cache")
	secondCount     = flag.Int("seconds", 10, "duration of the load")
	requestRate     = flag.Int("rate", 7000, "commands per second")
	connectionCount = flag.Int("connections", 20, "number of connections")
	tableCount      = flag.Int("tables", 10, "number of tables")
	storeCount      = flag.Int("stores", 1000, "partitions per table")
	rowCount        = flag.Int("rows", 10, "rows per partition")

	startedAt time.Time
	// Both are indexed by second. A timely reply has arrived within replyTimeout, and can be a refusal.
	timelyCounts, freshCounts []atomic.Int64
)

func encodeCommand() []byte {
	count := strconv.Itoa(*tableCount)
	command := fmt.Appendf(nil, "*%d\r\n$5\r\nFMGET\r\n$%d\r\n%s\r\n", 2+*tableCount, len(count), count)
	store := rand.IntN(*storeCount)
	for table := range *tableCount {
		key := fmt.Sprintf("t%d:{s%d}:%d", table, store, rand.IntN(*rowCount))
		command = fmt.Appendf(command, "$%d\r\n%s\r\n", len(key), key)
	}
	return command
}

// readReply consumes one reply, and returns the number of its fresh answers.
func readReply(reader *bufio.Reader) (freshCount int, err error) {
	for remaining := 1; remaining > 0; remaining-- {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return 0, err
		}
		length, _ := strconv.Atoi(string(line[1 : len(line)-2]))
		if line[0] == '*' {
			remaining += max(0, length)
		} else if line[0] == '$' && length >= 0 {
			// No value of the script contains a line break.
			if line, err = reader.ReadSlice('\n'); err != nil {
				return 0, err
			}
		}
		if string(line) == "fresh\r\n" || string(line) == "+fresh\r\n" {
			freshCount++
		}
	}
	return freshCount, nil
}

func receiveReplies(connection net.Conn, dueOffsets <-chan time.Duration) {
	defer connection.Close()
	reader := bufio.NewReader(connection)
	for dueOffset := range dueOffsets {
		freshCount, err := readReply(reader)
		if err != nil {
			return
		}
		if time.Since(startedAt)-dueOffset <= replyTimeout {
			timelyCounts[dueOffset/time.Second].Add(1)
			if freshCount == *tableCount {
				freshCounts[dueOffset/time.Second].Add(1)
			}
		}
	}
}

// runClient reconnects after a connection error. It drops the commands that are due while it has no connection.
func runClient(index int) {
	duration, interval := time.Duration(*secondCount)*time.Second, time.Second/time.Duration(*requestRate)
	for time.Since(startedAt) < duration {
		connection, err := net.DialTimeout("tcp", *address, time.Second)
		if err != nil {
			time.Sleep(redialDelay)
			continue
		}
		connection.SetDeadline(startedAt.Add(duration + replyTimeout))
		dueOffsets := make(chan time.Duration, *secondCount**requestRate / *connectionCount + 2)
		var receiver sync.WaitGroup
		receiver.Go(func() { receiveReplies(connection, dueOffsets) })
		dueOffset := time.Since(startedAt) + interval*time.Duration(index)
		for ; err == nil && dueOffset < duration; dueOffset += interval * time.Duration(*connectionCount) {
			time.Sleep(dueOffset - time.Since(startedAt))
			dueOffsets <- dueOffset
			_, err = connection.Write(encodeCommand())
		}
		close(dueOffsets)
		receiver.Wait()
		if err == nil {
			return
		}
	}
}

func main() {
	flag.Parse()
	timelyCounts, freshCounts = make([]atomic.Int64, *secondCount), make([]atomic.Int64, *secondCount)
	startedAt = time.Now()
	var clients sync.WaitGroup
	for index := range *connectionCount {
		clients.Go(func() { runClient(index) })
	}
	clients.Wait()
	result := map[string][]int64{}
	for second := range *secondCount {
		result["timely"] = append(result["timely"], timelyCounts[second].Load())
		result["fresh"] = append(result["fresh"], freshCounts[second].Load())
	}
	json.NewEncoder(os.Stdout).Encode(result)
}
