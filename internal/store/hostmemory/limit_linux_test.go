package hostmemory

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAnonymousBytesFollowTheProcess(t *testing.T) {
	const byteCount = 64 << 20
	initialBytes := ReadAnonymousBytes()
	require.Positive(t, initialBytes)
	mapping, err := unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	require.NoError(t, err)
	require.Greater(t, ReadAnonymousBytes(), initialBytes+byteCount/2)
	require.NoError(t, unix.Munmap(mapping))
}
