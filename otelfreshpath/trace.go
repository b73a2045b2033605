// Package otelfreshpath gives each read of a freshpath.Client an OpenTelemetry span. It is a module of its own, so that
// other programs do not depend on OpenTelemetry.
package otelfreshpath

import (
	"context"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/betterfield/freshpath"
)

// NewReadHook returns a freshpath.Options.OnRead that records spans with tracer.
func NewReadHook(tracer trace.Tracer) func(context.Context, freshpath.ReadTrace) {
	return func(ctx context.Context, read freshpath.ReadTrace) {
		_, span := tracer.Start(ctx, "freshpath "+read.Operation,
			trace.WithSpanKind(trace.SpanKindClient), trace.WithTimestamp(read.StartedAt))
		defer span.End()
		if !span.IsRecording() {
			return
		}
		span.SetAttributes(
			attribute.String("db.system.name", "freshpath"), attribute.String("db.operation.name", read.Operation),
			attribute.StringSlice("freshpath.paths", read.Paths), attribute.Int("freshpath.key_count", read.KeyCount))
		if read.Status != "" {
			span.SetAttributes(attribute.String("freshpath.status", read.Status),
				attribute.Int64("freshpath.age_ms", (read.Age+time.Millisecond-1).Milliseconds()))
		}
		if read.RefusalCode != "" {
			// The text of a refusal has its key.
			span.SetAttributes(attribute.String("freshpath.refusal_code", string(read.RefusalCode)))
			span.SetStatus(codes.Error, string(read.RefusalCode))
		} else if read.Err != nil {
			span.SetStatus(codes.Error, read.Err.Error())
		}
	}
}
