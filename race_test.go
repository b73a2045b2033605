//go:build race

package freshpath_test

const hasRaceDetector = true
