// Package simulation runs a whole cluster on virtual time: node.Run of every role, the Go client, the
// workload and the history checker, over package simnet and an in-memory file system.
//
// One seed selects the topology, the configuration, the load and the faults. A run fails if the history
// breaks a promise, if the arrivals at the source exceed the cap, if a node exits without a disk fault
// or does not stop, or if any request is refused or degraded after the faults have ended (TestSeeds).
// Each deliberate defect of package negativecontrol makes a run fail (TestNegativeControls).
//
// The faults stay inside the assumptions of docs/operate/data.md#recover-a-source-member: only a minority of the source members has
// lost data and not yet recovered.
package simulation
