package escalation

import "time"

const keepAliveInterval = 5 * time.Second
