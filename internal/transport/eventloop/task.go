package eventloop

// Task is work that a callback leaves to the end of its loop's round. It must not block.
type Task interface{ RunTask() }
