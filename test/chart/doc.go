// Package chart tests deploy/helm/freshpath. Helm installs it on a real API server, whose controllers create, evict and
// replace its pods. The tests take the part of the scheduler, the kubelet, the DNS server and kube-proxy, and run each
// pod's command as a process. They need root, and everything runs in private network, mount and PID namespaces.
package chart
