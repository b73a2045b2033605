package workload

import (
	"context"
	"errors"
	"fmt"
)

// ListStorePrefixes returns the prefixes of the base rows and the cards of a store.
func ListStorePrefixes(store int) (prefixes []string) {
	for _, name := range tableNames[:tableCard+1] {
		prefixes = append(prefixes, fmt.Sprintf("%s:{s%d}:", name, store))
	}
	return prefixes
}

// Replicate makes the first client of each region keep prefixes in its process.
func (s *ClientStore) Replicate(ctx context.Context, prefixes []string) (err error) {
	for _, client := range s.clients[:s.regionCount] {
		err = errors.Join(err, client.Replicate(ctx, prefixes))
	}
	return err
}

// CountReplicaReads returns the number of reads that have needed no network.
func (s *ClientStore) CountReplicaReads() (readCount int64) {
	for _, client := range s.clients {
		readCount += client.GetStatistics().ReplicaReadCount
	}
	return readCount
}

// DrawReads returns the keys of requestCount reads of the mix.
func (d *Driver) DrawReads(requestCount int) [][]string {
	w, requests := d.newWorker(0, 0), make([][]string, requestCount)
	for i := range requests {
		w.beginRequest(arrival{seed: uint64(i)})
		w.planRead()
		w.prepareRead()
		for _, answer := range w.read.Answers {
			requests[i] = append(requests[i], answer.Key)
		}
	}
	return requests
}
