package client

import "errors"

// Package freshpath exports and documents these errors.
var (
	ErrUnavailable    = errors.New("freshpath: unavailable")
	ErrUnknownOutcome = errors.New("freshpath: commit outcome unknown")
	ErrRepeatExpired  = errors.New("the request ID is too old for a repeat")
	ErrInvalid        = errors.New("freshpath: invalid request")
	ErrForeignSession = errors.New("freshpath: session belongs to another cluster")
)
