// Package security authenticates nodes by certificate and clients by token, and decides what each may do.
// A node without an Identity has a nil Guard, whose callers have a nil Principal that may do everything.
//
// Invariants, each with the test that checks it:
//
//   - Only a certificate of the cluster's authority that has NodeName is a node's (TestOnlyNodeCertificateIsNode).
//   - No token reaches a service between nodes (TestSecuredCluster/NodeServices in cmd/freshpath).
//   - A view needs the paths of its inputs, and a condition needs read access (TestPermissions).
//   - One credential cannot replay or suppress the commit of another (TestRequestIDsAreScoped).
//   - A route that is not listed needs admin access (TestRouteAccess).
//   - A cluster stores only hashes of tokens (TestSecuredCluster/NoSecrets in cmd/freshpath).
package security
