package serving

import (
	"context"
	"sync"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/readserver"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// RegisterReadService serves wire.ServiceRead: status calls from publisher and reads and partitions from reader.
// A source member passes a nil reader, because it serves reads only against escalation tokens.
func RegisterReadService(env *environment.Environment, publisher *stream.Publisher, reader lookup.Reader) {
	partitions := newPartitionServer(reader, &env.ReplyMemory)
	env.Server.Handle(wire.ServiceRead, func(ctx context.Context, conn *wire.Conn) {
		var transfers sync.WaitGroup
		defer transfers.Wait()
		conn.SetReplyMemory(&env.ReplyMemory)
		reads := readserver.Server{Clock: env.Clock, Admission: &env.Admission, FindShedRank: env.FindShedRank}
		reads.ServeReads(ctx, conn, reader, func(call wire.Call) {
			switch {
			case call.Method == wire.MethodStatus:
				publisher.ServeStatus(call)
			case call.Method == wire.MethodPartition && partitions != nil:
				partitions.startTransfer(ctx, &transfers, call)
			default:
				call.FailUnknownMethod()
			}
		})
	})
}
