"""Pipelines on a rate-limited link with a queue, in a private network namespace."""

import fcntl
import heapq
import multiprocessing
import os
import select
import struct
import subprocess
import sys
import time

from harness.addresses import split_address
from harness.resp import Connection, encode_command
from harness.runner import exit_unsupported

LINK_HOST, BYTES_PER_SECOND, DELAY_SECONDS = "127.0.0.2", 125_000, 0.01
MAX_QUEUE_SECONDS = float(os.environ.get("MAX_QUEUE_SECONDS", "1"))
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
CLUSTER_FLAGS = "--faults --regions 1 --sources 1 --shards 1 --replicas 1 --caches 2 --views 0"
SHARED_KEY = "price:shared"


def enter_private_network():
    """Executes the script again in a new namespace, so it must precede run_scenario."""
    if "HAS_PRIVATE_NETWORK" not in os.environ:
        if subprocess.run(["unshare", "--net", "sh", "-ec", "ip tuntap add uplink mode tun; sysctl -q net.ipv4.conf.uplink.route_localnet=1"]).returncode:
            exit_unsupported("this script needs a network namespace, iproute2 and /dev/net/tun")
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "HAS_PRIVATE_NETWORK": "1"})
    subprocess.run(["sh", "-ec", "ip link set lo up; ip route del table local local 127.0.0.0/8"], check=True)


def reflect_packets(device, server_port):
    """Return each packet with its addresses swapped. Those to server_port pass a rate-limited tail-drop queue."""
    packets, idle_at = [], 0
    while True:
        if select.select([device], [], [], max(0, packets[0][0] - time.monotonic()) if packets else None)[0]:
            packet, now = os.read(device, 65536), time.monotonic()
            if packet[0] >> 4 != 4:
                continue
            packet = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            if int.from_bytes(packet[22:24], "big") != server_port:
                heapq.heappush(packets, (now + DELAY_SECONDS, packet))
            elif idle_at - now < MAX_QUEUE_SECONDS:
                idle_at = max(now, idle_at) + len(packet) / BYTES_PER_SECOND
                heapq.heappush(packets, (idle_at + DELAY_SECONDS, packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(packets)[1])


def start_link(address):
    """Return a loopback address that reaches address through reflect_packets."""
    device, port = os.open("/dev/net/tun", os.O_RDWR), split_address(address)[1]
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"uplink", IFF_TUN_NO_PI))
    commands = f"""
        ip link set uplink up mtu 1500 txqueuelen 10000
        sysctl -q net.ipv4.conf.uplink.route_localnet=1
        ip route add {LINK_HOST} dev uplink src 127.0.0.1
    """
    subprocess.run(["sh", "-ec", commands], check=True)
    multiprocessing.get_context("fork").Process(target=reflect_packets, args=(device, port), daemon=True).start()
    return f"{LINK_HOST}:{port}"


def run_pipeline(executor, address, command_count):
    """Return the replies, followed by the error that ended the connection, if any."""
    client, replies = Connection(address, 30, tcp_nodelay=True), []
    client.call_command("PING")
    executor.submit(client.socket.sendall, command_count * encode_command("SET", SHARED_KEY, "x" * 2000))
    try:
        while len(replies) < command_count:
            replies.append(client.read_reply())
    except ConnectionError as error:
        replies.append(repr(error))
    return replies


def measure_write_latencies(connection, key, pipelines):
    latencies = []
    while not all(pipeline.done() for pipeline in pipelines):
        started_at = time.monotonic()
        connection.call_command("SET", key, "other")
        latencies.append(time.monotonic() - started_at)
        time.sleep(0.01)
    return sorted(latencies)
