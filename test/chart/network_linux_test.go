package chart

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	// bridgeAddress is that of the test process, and of its DNS server, on the network of the pods.
	bridgeAddress = "10.244.0.1"
	// A change of the endpoints reaches DNS after dnsDelay, and the routes of a Service after routeDelay.
	dnsDelay   = 2 * time.Second
	routeDelay = 500 * time.Millisecond
	// dnsBufferBytes holds the queries that arrive while the test process is descheduled. Starting pods send about 1,000
	// a second, the default buffer holds 256, and a resolver repeats a dropped one only after 5 s.
	dnsBufferBytes = 4 << 20
)

var (
	podAddressCount atomic.Uint32
	// endpointsByNamespace maps a string to an *endpointHistory.
	endpointsByNamespace sync.Map
)

func startNetwork() error {
	err := runScript(`mount -t tmpfs tmpfs /run; ip link set lo up
		ip link add name pods address 02:00:00:00:00:01 type bridge; ip address add $1/16 dev pods; ip link set pods up`,
		bridgeAddress)
	if err != nil {
		return err
	}
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", bridgeAddress+":53")
	}}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(bridgeAddress), Port: 53})
	if err != nil {
		return err
	}
	go serveDNS(socket)
	return socket.SetReadBuffer(dnsBufferBytes)
}

// createPodNetwork returns a new address. It also names the pod's network namespace and its link to the bridge.
func createPodNetwork() (address string, err error) {
	index := podAddressCount.Add(1)
	address = fmt.Sprintf("10.244.%d.%d", 1+index/250, 1+index%250)
	return address, runScript(`ip netns add $1; ip link add name $1 up master pods type veth peer name eth0 netns $1
		ip -n $1 address add $1/16 dev eth0; ip -n $1 link set eth0 up; ip -n $1 link set lo up`, address)
}

// deletePodNetwork makes address drop every packet.
func deletePodNetwork(address string) error {
	return runScript("ip link delete dev $1; ip netns delete $1", address)
}

type endpointSlice struct {
	Metadata  objectMetadata
	Endpoints []struct {
		Addresses  []string
		Hostname   string
		Conditions struct{ Ready bool }
	}
	receivedAt time.Time
}

// endpointHistory has every version of the EndpointSlices of one namespace.
type endpointHistory struct {
	mutex    sync.Mutex
	versions []endpointSlice
	// frozenAt is the time of the records that DNS serves, unless it is zero.
	frozenAt time.Time
}

func (h *endpointHistory) addVersion(slice endpointSlice, isDeleted bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if slice.receivedAt = time.Now(); isDeleted {
		slice.Endpoints = nil
	}
	h.versions = append(h.versions, slice)
}

func (h *endpointHistory) setFrozenAt(moment time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.frozenAt = moment
}

// listAddresses returns the ready endpoints of service at moment. An empty hostname selects all.
func (h *endpointHistory) listAddresses(service, hostname string, moment time.Time) (addresses []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	latest := map[string]endpointSlice{}
	for _, slice := range h.versions {
		if slice.Metadata.Labels["kubernetes.io/service-name"] == service && !slice.receivedAt.After(moment) {
			latest[slice.Metadata.Name] = slice
		}
	}
	for _, slice := range latest {
		for _, endpoint := range slice.Endpoints {
			if endpoint.Conditions.Ready && (hostname == "" || hostname == endpoint.Hostname) {
				addresses = append(addresses, endpoint.Addresses...)
			}
		}
	}
	return addresses
}

// resolveHost takes [POD.]SERVICE.NAMESPACE.svc.cluster.local. A Service resolves to the pods to which it routes.
func resolveHost(host string) []string {
	name, isInDomain := strings.CutSuffix(strings.TrimSuffix(host, "."), ".svc.cluster.local")
	labels := strings.Split(name, ".")
	value, hasNamespace := endpointsByNamespace.Load(labels[len(labels)-1])
	if !isInDomain || !hasNamespace || !slices.Contains([]int{2, 3}, len(labels)) {
		return nil
	}
	history := value.(*endpointHistory)
	if len(labels) == 2 {
		return history.listAddresses(labels[0], "", time.Now().Add(-routeDelay))
	}
	history.mutex.Lock()
	moment := history.frozenAt
	history.mutex.Unlock()
	if moment.IsZero() {
		moment = time.Now().Add(-dnsDelay)
	}
	return history.listAddresses(labels[1], labels[0], moment)
}

func serveDNS(socket net.PacketConn) {
	for buffer := make([]byte, 4096); ; {
		size, sender, err := socket.ReadFrom(buffer)
		var query dnsmessage.Message
		if err != nil || query.Unpack(buffer[:size]) != nil || len(query.Questions) != 1 {
			continue
		}
		question := query.Questions[0]
		reply := dnsmessage.Message{
			Header: dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true}, Questions: query.Questions,
		}
		if addresses := resolveHost(question.Name.String()); len(addresses) == 0 {
			reply.RCode = dnsmessage.RCodeNameError
		} else if question.Type == dnsmessage.TypeA {
			reply.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(addresses[rand.IntN(len(addresses))]).As4()},
			}}
		}
		if packet, err := reply.Pack(); err == nil {
			_, _ = socket.WriteTo(packet, sender)
		}
	}
}
