//go:build !linux

package scenario

import "errors"

func listAllowedCPUs() ([]int, error) { return nil, errors.New("--cores needs Linux") }

func pinProcess(int, []int) {}

// countSegments returns no socket, so a target on packets is missed.
func countSegments(int) map[string]uint32 { return nil }
