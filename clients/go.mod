// This file keeps Go tools out of node_modules, which holds Go files.
module github.com/betterfield/freshpath/clients

go 1.26.0
