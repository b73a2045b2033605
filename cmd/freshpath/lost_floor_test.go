package main

import (
	"context"
	"errors"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func isInvalidFloor(err error) bool {
	refusal, isRefused := errors.AsType[*freshpath.RefusalError](err)
	return isRefused && refusal.Code == freshpath.RefusalInvalidFloor
}

func TestDeclareLostRefusesOnlyLostFloors(t *testing.T) {
	t.Parallel()
	const key = "price:a"
	c, client := startDataCluster(t, 1, writeFile(t, dataConfig))
	ctx, cancel := context.WithTimeout(t.Context(), 4*testcluster.WaitTimeout)
	defer cancel()
	// Each epoch must keep the gaps of the earlier ones.
	var keptSessions, lostSessions []*freshpath.Session
	for range 2 {
		keptSessions = append(keptSessions, waitForCommittedValue(t, client, key, "kept"))
		rollBackSource := c.copySource()
		lostSessions = append(lostSessions, waitForCommittedValue(t, client, key, "lost"))

		pool := redis.NewClient(&redis.Options{Addr: c.GetManifest().SelectNodes(topology.RoleCache, "")[0].RESPAddress, PoolSize: 1, MaxRetries: -1})
		defer func() { _ = pool.Close() }()
		poller.WaitUntil(t, "the pool's connection had read value=lost", func() bool { return pool.Get(ctx, key).Val() == "lost" })
		sawLostValue, watchErr := make(chan struct{}), make(chan error, 1)
		go func() { watchErr <- watchUntilInvalidFloor(ctx, client.NewSession(), key, sawLostValue) }()
		select {
		case <-sawLostValue:
		case err := <-watchErr:
			t.Fatal(err)
		}

		rollBackSource()
		c.waitForCommit()
		require.NoError(t, <-watchErr)
		for _, session := range keptSessions {
			poller.WaitUntil(t, "an answer for a floor that has survived", func() bool {
				result, err := session.Get(ctx, key)
				require.False(t, isInvalidFloor(err), err)
				return err == nil && string(result.Value) == "kept"
			})
		}
		for _, session := range lostSessions {
			poller.WaitUntil(t, "a refusal of a lost floor", func() bool {
				_, err := session.Get(ctx, key)
				require.Error(t, err)
				return isInvalidFloor(err)
			})
		}
		require.Error(t, pool.Get(ctx, key).Err())
		poller.WaitUntil(t, "the pool had a new connection", func() bool { return pool.Get(ctx, key).Val() == "kept" })
	}
}

// watchUntilInvalidFloor closes sawLostValue at the value "lost", and fails if another value follows it.
func watchUntilInvalidFloor(ctx context.Context, session *freshpath.Session, key string, sawLostValue chan<- struct{}) error {
	hasSeenLostValue := false
	for state, err := range session.Watch(ctx, []freshpath.Target{freshpath.Key(key)}) {
		if isInvalidFloor(err) {
			return nil
		}
		for _, change := range state.Changes {
			if isLost := string(change.Value) == "lost"; hasSeenLostValue && !isLost {
				return errors.New("the watch continued with value=" + string(change.Value))
			} else if isLost && !hasSeenLostValue {
				hasSeenLostValue = true
				close(sawLostValue)
			}
		}
	}
	return errors.New("the watch ended without invalid_floor")
}

func TestReplicaWithTheNewEpochMeetsNoLostFloor(t *testing.T) {
	t.Parallel()
	const prefix, key = "shelf:{a}:", "shelf:{a}:0"
	c, client := startDataCluster(t, 1, writeFile(t, dataConfig))
	require.NoError(t, client.Replicate(t.Context(), []string{prefix}))
	waitForReplicatedValue := func(expected string) {
		poller.WaitUntil(t, "the replica had value="+expected, func() bool {
			previousCount := client.GetStatistics().ReplicaReadCount
			result, err := client.NewSession().Get(t.Context(), key)
			return err == nil && string(result.Value) == expected && client.GetStatistics().ReplicaReadCount > previousCount
		})
	}
	waitForCommittedValue(t, client, key, "kept")
	rollBackSource := c.copySource()
	lostSession := waitForCommittedValue(t, client, key, "lost")
	waitForReplicatedValue("lost")
	rollBackSource()
	waitForReplicatedValue("kept")
	_, err := lostSession.Get(t.Context(), key)
	require.ErrorIs(t, err, freshpath.ErrStale)
}

// The client has the description from before the epoch, and has loaded no rows before it.
func TestNewReplicaMeetsNoLostFloor(t *testing.T) {
	t.Parallel()
	const prefix, key = "shelf:{a}:", "shelf:{a}:0"
	c, writer := startDataCluster(t, 1, writeFile(t, dataConfig))
	waitForCommittedValue(t, writer, key, "kept")
	rollBackSource := c.copySource()
	lostToken := waitForCommittedValue(t, writer, key, "lost").EncodeToken()
	client := c.dialCaches()
	rollBackSource()
	newSession := waitForCommittedValue(t, writer, key, "new")
	poller.WaitUntil(t, "the cache had the new epoch", func() bool {
		_, err := newSession.Get(t.Context(), key)
		return err == nil
	})
	require.NoError(t, client.Replicate(t.Context(), []string{prefix}))
	poller.WaitUntil(t, "the replica had answered", func() bool {
		_, err := client.NewSession().Get(t.Context(), key)
		return err == nil && client.GetStatistics().ReplicaReadCount > 0
	})
	lostSession, err := client.ResumeSession(lostToken)
	require.NoError(t, err)
	_, err = lostSession.Get(t.Context(), key)
	require.ErrorIs(t, err, freshpath.ErrStale)
}

// waitForCommittedValue returns the new session that has written value.
func waitForCommittedValue(t *testing.T, client *freshpath.Client, key, value string) *freshpath.Session {
	session := client.NewSession()
	poller.WaitUntil(t, "a commit of value="+value, func() bool {
		_, err := session.Commit(t.Context(), freshpath.Set(key, []byte(value)))
		return err == nil
	})
	return session
}
