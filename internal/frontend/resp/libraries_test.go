package resp

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"
)

func TestGoRedis(t *testing.T) {
	for name, newClient := range map[string]func(address string) redis.UniversalClient{
		"resp3": func(address string) redis.UniversalClient { return redis.NewClient(&redis.Options{Addr: address}) },
		"resp2": func(address string) redis.UniversalClient {
			return redis.NewClient(&redis.Options{Addr: address, Protocol: 2, ClientName: "shop"})
		},
		"cluster": func(address string) redis.UniversalClient {
			return redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}})
		},
		"cluster with replica reads": func(address string) redis.UniversalClient {
			return redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}, RouteRandomly: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newTCPFixture(t), t.Context()
			library := newClient(f.env.Self.RESPAddress)
			defer func() { require.NoError(t, library.Close()) }()
			require.ErrorIs(t, library.Get(ctx, "price:a").Err(), redis.Nil)
			for i := range 8 {
				key := fmt.Sprint("price:", i)
				require.NoError(t, library.Set(ctx, key, i, 0).Err())
				require.Equal(t, fmt.Sprint(i), library.Get(ctx, key).Val())
			}
			require.Equal(t, []any{"0", nil, "7"}, library.MGet(ctx, "price:0", "price:none", "price:7").Val())
			require.ErrorContains(t, library.Set(ctx, "price:a", 1, time.Minute).Err(), "do not expire")
			require.False(t, library.SetNX(ctx, "price:0", 1, 0).Val())

			_, err := library.TxPipelined(ctx, func(pipeline redis.Pipeliner) error {
				pipeline.Set(ctx, "price:{s1}:a", "p", 0)
				pipeline.Set(ctx, "stock:{s1}:a", "s", 0)
				return nil
			})
			require.NoError(t, err)
			index, err := library.Do(ctx, "FCOMMIT", "IFVERSION", "price:{s1}:a", 10, "SET", "order:a", "placed").Int64()
			require.NoError(t, err)
			results, err := library.Do(ctx, "FMGET", 2, "order:a", "stock:{s1}:a", "AFTER", index).Slice()
			require.NoError(t, err)
			require.Equal(t, []any{"fresh", "placed", index, index}, results[0].([]any)[:4])
			require.Equal(t, []any{"fresh", "s", int64(10), index}, results[1].([]any)[:4])
			require.EqualValues(t, 2, library.Del(ctx, "price:{s1}:a", "stock:{s1}:a").Val())
			require.Len(t, library.ClusterShards(ctx).Val(), 2)
		})
	}
}

func TestRueidisNeverServesFromItsCache(t *testing.T) {
	for name, option := range map[string]rueidis.ClientOption{
		"default": {},
		"single":  {ForceSingleClient: true},
		"shards":  {ClusterOption: rueidis.ClusterOption{PreferClusterShards: true}},
	} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newTCPFixture(t), t.Context()
			option.InitAddress = []string{f.env.Self.RESPAddress}
			library, err := rueidis.NewClient(option)
			require.NoError(t, err)
			defer library.Close()
			require.NoError(t, library.Do(ctx, library.B().Set().Key("price:a").Value("first").Build()).Error())
			for i := range 50 {
				expected := fmt.Sprint(i)
				f.cache.SetRows("price:a", expected, "price:b", expected)
				actual, err := library.DoCache(ctx, library.B().Get().Key("price:a").Cache(), time.Hour).ToString()
				require.NoError(t, err)
				require.Equal(t, expected, actual)
				messages, err := rueidis.MGetCache(library, ctx, time.Hour, []string{"price:a", "price:b"})
				require.NoError(t, err)
				message := messages["price:b"]
				actual, err = message.ToString()
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
		})
	}
}
