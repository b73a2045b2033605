"""The OpenTelemetry span of a read. OpenTelemetry is imported only once a client with a tracer reads."""

from contextlib import AbstractContextManager
from typing import Any

from ._errors import InvalidError, StaleError
from ._results import Result


def check_tracer(tracer: object) -> None:
    if tracer is not None and not hasattr(tracer, "start_as_current_span"):
        raise InvalidError(f"tracer has type={type(tracer).__name__}, expected an opentelemetry.trace.Tracer")


def start_read_span(tracer: Any, command_name: object, paths: list[str]) -> AbstractContextManager[Any]:
    """paths has the path of each key."""
    from opentelemetry.trace import SpanKind

    operation = "range" if command_name == "FRANGE" else "read"
    attributes = {
        "db.system.name": "freshpath",
        "db.operation.name": operation,
        "freshpath.paths": list(dict.fromkeys(paths)),
        "freshpath.key_count": len(paths),
    }
    span: AbstractContextManager[Any] = tracer.start_as_current_span(
        f"freshpath {operation}", kind=SpanKind.CLIENT, attributes=attributes
    )
    return span


def describe_results(span: Any, results: list[Result | StaleError]) -> None:
    from opentelemetry.trace import StatusCode

    answers = [result for result in results if isinstance(result, Result)]
    status = "degraded" if any(answer.is_degraded for answer in answers) else "fresh"
    if refusal := next((result for result in results if isinstance(result, StaleError)), None):
        status = "refused"
        span.set_attribute("freshpath.refusal_code", refusal.code.value)
        span.set_status(StatusCode.ERROR, refusal.code.value)
    span.set_attribute("freshpath.status", status)
    span.set_attribute("freshpath.age_ms", max((answer.age_ms for answer in answers), default=0))
