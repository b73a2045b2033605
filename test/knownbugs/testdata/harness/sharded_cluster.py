"""Three source members, a gateway, and a replica and a cache for each of two shards."""

from harness.embedded_cluster import PORTS_PER_NODE, EmbeddedCluster, format_topology_entry
from harness.nodes import Node
from harness.waiting import wait_until
from harness.workspace import Workspace

CONFIG = "paths:\n  orders: {tables: [order], budget: 2s}\n"
HALVES = ["0-8191", "8192-16383"]
# The slots of the hash tags are 3300 and 15495.
FIRST_SHARD_KEY, SECOND_SHARD_KEY = "order:{b}:1", "order:{a}:1"


def create_sharded_cluster(workspace: Workspace) -> EmbeddedCluster:
    cluster = EmbeddedCluster(workspace, source_count=3, head_count=0, cache_count=0, config=CONFIG)
    entries = [format_topology_entry(node) for node in cluster.list_nodes()]
    for role, slot_ranges in [("gateway", ["0-16383"]), ("replica", HALVES), ("cache", HALVES)]:
        for index, slots in enumerate(slot_ranges):
            name = f"{role}-{index}"
            node = cluster.add_node(name, role, workspace.allocate_ports(PORTS_PER_NODE), "--name", name,
                                    "--topology", cluster.topology_file, "--config", cluster.config_file)
            entries.append(format_topology_entry(node).replace(", is_head: true", "").replace("}", f", slots: {slots}}}"))
    workspace.write_file(cluster.topology_file, "nodes:\n" + "".join(entries))
    return cluster


def wait_for_index(replicas: list[Node], index: int) -> None:
    wait_until(lambda: all(node.get_status()["applied_index"] >= index for node in replicas), f"index={index}")
