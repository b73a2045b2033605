// Package views compares the rows of views with PostgreSQL's results for the equivalent SQL. It uses the connector's
// catalog inspection and row format, the compiler, and the builder's dataflow, without the nodes between them.
//
//	go test ./test/views -run TestRandomViewsEqualSQL -v -cases 100000 -seed 1
package views
