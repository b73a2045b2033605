package watch

// SendSignal wakes the receiver of a channel with a buffer of one. It does not block.
func SendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
