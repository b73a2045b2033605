package resp

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/betterfield/freshpath/internal/frontend/service"
)

func executeInfo(c *connection, arguments [][]byte) error {
	s := c.server
	role := "role:master"
	if s.env.IsCutOff.Load() || s.env.IsStopping.Load() {
		// The usual check of a load balancer expects role:master. PING still succeeds, for clients with no other address.
		role = "role:slave\r\nmaster_link_status:down"
	}
	sections := []struct{ name, fields string }{
		{"Server", fmt.Sprintf("redis_version:%s\r\nserver_name:freshpath\r\nredis_mode:cluster\r\nrun_id:%s\r\nuptime_in_seconds:%d\r\nnode_name:%s\r\navailability_zone:%s",
			redisVersion, computeNodeID(s.env.Self.Name), int(s.env.Clock.Now().Sub(s.startedAt).Seconds()), s.env.Self.Name, s.env.Self.Region)},
		{"Clients", fmt.Sprintf("connected_clients:%d\r\nmaxclients:%d", s.connections.CountConnections(), s.connections.GetMaxCount())},
		{"Memory", fmt.Sprintf("maxmemory:%d", s.env.Config.Load().Cache.MaxMemory)},
		{"Persistence", "loading:0"},
		{"Replication", role + "\r\nconnected_slaves:0"},
		{"Cluster", "cluster_enabled:1"},
	}
	var texts []string
	for _, section := range sections {
		isSelected := func(name []byte) bool {
			return isKeyword(name, section.name) || isKeyword(name, "all") || isKeyword(name, "default") || isKeyword(name, "everything")
		}
		if len(arguments) == 1 || slices.ContainsFunc(arguments[1:], isSelected) {
			texts = append(texts, "# "+section.name+"\r\n"+section.fields+"\r\n")
		}
	}
	c.addText(strings.Join(texts, "\r\n"))
	return nil
}

// addText adds a reply that redis-cli prints without quoting.
func (c *connection) addText(text string) {
	if c.isRESP3 {
		c.addLiteral(fmt.Sprintf("=%d\r\ntxt:%s\r\n", len(text)+len("txt:"), text))
	} else {
		c.addValue(text)
	}
}

func executeConfig(c *connection, arguments [][]byte) error {
	if len(arguments) == 4 && isKeyword(arguments[1], "SET") && isKeyword(arguments[2], slowThresholdParameter) {
		return c.setSlowThreshold(arguments[3])
	}
	if !isKeyword(arguments[1], "GET") || len(arguments) < 3 {
		return newSubcommandError(arguments)
	}
	parameters := [][2]string{
		{"save", ""}, {"appendonly", "no"}, {"databases", "1"}, {"cluster-enabled", "yes"}, {"cluster-require-full-coverage", "no"},
		{"maxclients", strconv.Itoa(c.server.connections.GetMaxCount())},
		{"maxmemory", strconv.FormatInt(c.server.env.Config.Load().Cache.MaxMemory, 10)},
		{slowThresholdParameter, strconv.FormatInt(c.server.service.SlowLog.GetThreshold().Microseconds(), 10)},
		{"slowlog-max-len", strconv.Itoa(service.MaxSlowReads)},
	}
	var reply keyValues
	for _, parameter := range parameters {
		isMatch := func(pattern []byte) bool {
			isMatched, _ := path.Match(strings.ToLower(string(pattern)), parameter[0])
			return isMatched
		}
		if slices.ContainsFunc(arguments[2:], isMatch) {
			reply = append(reply, parameter[0], parameter[1])
		}
	}
	c.addValue(reply)
	return nil
}
