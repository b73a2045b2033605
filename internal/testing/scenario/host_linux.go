package scenario

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// listAllowedCPUs returns the CPUs on which this process may run.
func listAllowedCPUs() (cpus []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, err
}

// pinProcess restricts every thread of a process to cpus. It ignores the threads that end meanwhile.
func pinProcess(pid int, cpus []int) {
	var allowed unix.CPUSet
	for _, cpu := range cpus {
		allowed.Set(cpu)
	}
	// A thread that is not pinned yet can start another.
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, threadID := range listProcessEntries(pid, "task") {
			var current unix.CPUSet
			if unix.SchedGetaffinity(threadID, &current) == nil && current != allowed && unix.SchedSetaffinity(threadID, &allowed) == nil {
				hasChanged = true
			}
		}
	}
}

func listProcessEntries(pid int, directory string) (numbers []int) {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/%s", pid, directory)) // A process that has ended has none.
	for _, entry := range entries {
		if number, err := strconv.Atoi(entry.Name()); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// countSegments returns the TCP segments that each open socket of a child process has sent and received.
// The counters of /proc/net are those of the whole machine.
func countSegments(pid int) map[string]uint32 {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Close(process) }()
	counts := map[string]uint32{}
	for _, descriptor := range listProcessEntries(pid, "fd") {
		name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, descriptor))
		if !strings.HasPrefix(name, "socket:") {
			continue
		}
		if duplicate, err := unix.PidfdGetfd(process, descriptor, 0); err == nil {
			if info, err := unix.GetsockoptTCPInfo(duplicate, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				counts[name] = info.Segs_in + info.Segs_out
			}
			_ = unix.Close(duplicate)
		}
	}
	return counts
}
