//go:build !linux

package entrytable

func adviseHugePages([]byte, bool) {}
