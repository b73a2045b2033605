package otelfreshpath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"github.com/betterfield/freshpath"
)

func TestReadBecomesChildSpan(t *testing.T) {
	recorder := tracetest.NewSpanRecorder()
	tracer := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder)).Tracer("shop")
	ctx, parent := tracer.Start(t.Context(), "request")
	hook, read := NewReadHook(tracer), freshpath.ReadTrace{
		Operation: "read", StartedAt: time.Now().Add(-time.Second), KeyCount: 2, Paths: []string{"prices"},
		Status: "fresh", Age: 1500 * time.Microsecond,
	}
	hook(ctx, read)
	read.Status, read.RefusalCode, read.Err = "refused", freshpath.RefusalNoToken, freshpath.ErrStale
	hook(ctx, read)

	fresh, refused := recorder.Ended()[0], recorder.Ended()[1]
	require.Equal(t, "freshpath read", fresh.Name())
	require.Equal(t, trace.SpanKindClient, fresh.SpanKind())
	require.Equal(t, parent.SpanContext(), fresh.Parent())
	require.Equal(t, read.StartedAt, fresh.StartTime())
	require.Equal(t, codes.Unset, fresh.Status().Code)
	require.Equal(t, sdktrace.Status{Code: codes.Error, Description: "no_token"}, refused.Status())
	attributes := map[string]any{}
	for _, pair := range refused.Attributes() {
		attributes[string(pair.Key)] = pair.Value.AsInterface()
	}
	require.Equal(t, map[string]any{
		"db.system.name": "freshpath", "db.operation.name": "read", "freshpath.paths": []string{"prices"},
		"freshpath.key_count": int64(2), "freshpath.status": "refused", "freshpath.age_ms": int64(2),
		"freshpath.refusal_code": "no_token",
	}, attributes)
}
