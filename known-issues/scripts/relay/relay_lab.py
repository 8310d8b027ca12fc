"""Starts hopproof federations with the production commands. Standard library only.

`run_main` moves the script into a network namespace of its own, so it needs root, `unshare` and `ip`.
"""
import concurrent.futures
import fcntl
import http.client
import json
import os
import queue
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from pathlib import Path

HOPPROOF = os.path.abspath(os.environ.get("HOPPROOF", "./hopproof"))
COMMAND_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:-UsePerfData -XX:ActiveProcessorCount=2 -Xmx512m"
IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 2000
DEVICE_ADDRESS, DISTANT_ADDRESS, TUNSETIFF, IFF_TUN_NO_PI = "10.9.0.1", "10.9.0.2", 0x400454CA, 0x1001
START_TIME = time.monotonic()


class SetupError(Exception):
    """The scenario could not be established; the script exits with 2."""


def print_progress(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def run_command(*arguments, check=True):
    result = subprocess.run([HOPPROOF, *map(str, arguments)], capture_output=True, text=True,
                            env=dict(os.environ, HOPPROOF_JAVA_OPTIONS=COMMAND_OPTIONS))
    if check and result.returncode:
        raise SetupError(f"hopproof {arguments[:3]} exited with {result.returncode}: {result.stderr[-600:]}")
    return result


def run_parallel(function, items):
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        return list(executor.map(function, items))


def wait_until(predicate, timeout, description=None):
    """Polls `predicate`. After `timeout` seconds it raises if `description` is set, and otherwise returns False."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            if description:
                raise SetupError(f"timeout of {timeout} s while waiting until {description}")
            return False
        time.sleep(0.2)
    return True


def send_http(port, method, path, body=None, credential=None, timeout=40):
    """Returns (HTTP status, body). The status is 0 if the connection fails."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, None if body is None else json.dumps(body),
                           {"Authorization": f"Bearer {credential}"} if credential else {})
        response = connection.getresponse()
        content = response.read().decode()
        return response.status, json.loads(content) if "json" in response.getheader("content-type", "") else content
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": repr(error)}
    finally:
        connection.close()


def start_delay_device(delay_seconds):
    """Delivers each packet for DISTANT_ADDRESS to DEVICE_ADDRESS after `delay_seconds`, and the replies likewise."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"delay0", IFF_TUN_NO_PI))
    for command in (f"addr add {DEVICE_ADDRESS}/24 dev delay0", "link set delay0 mtu 16000 txqueuelen 10000 up"):
        subprocess.run(["ip", *command.split()], check=True)
    packets = queue.SimpleQueue()

    def read_packets():
        while packet := os.read(device, 65536):
            if packet[0] == 0x45:
                # Exchanging the addresses keeps both checksums valid.
                packets.put((time.monotonic() + delay_seconds, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))

    def write_packets():
        while True:
            due_time, packet = packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(device, packet)
    for function in read_packets, write_packets:
        threading.Thread(target=function, daemon=True).start()


class Process:
    """A replica ("log"), a relay or a node."""

    def __init__(self, directory, name, kind, index):
        self.name, self.kind, self.directory = name, kind, directory / name
        self.port, self.child, self.asn = FIRST_PORT + 10 * index, None, None
        self.address = f"127.0.0.1:{self.port}"
        self.config_file, self.output_file = self.directory / f"{kind}.toml", directory / f"{name}.out"
        self.java_options = "-XX:MaxRAM=2g -XX:ActiveProcessorCount=2"

    def __repr__(self):
        return self.name

    def add_settings(self, **settings):
        """Sets top-level keys of the configuration file."""
        text = self.config_file.read_text()
        for key, value in settings.items():
            text = f"{key} = {json.dumps(value)}\n" + re.sub(rf"(?m)^{key} *=.*\n", "", text)
        self.config_file.write_text(text)

    def start(self):
        with open(self.output_file, "ab") as output:
            self.child = subprocess.Popen([HOPPROOF, self.kind, "--config", self.config_file], stdout=output, stderr=output,
                                          stdin=subprocess.DEVNULL,
                                          env=dict(os.environ, HOPPROOF_JAVA_OPTIONS=self.java_options))
        return self

    def is_running(self):
        return self.child is not None and self.child.poll() is None

    def send_signal(self, signal_number):
        if self.is_running():
            self.child.send_signal(signal_number)

    def stop(self, signal_number=signal.SIGKILL):
        if self.is_running():
            self.child.send_signal(signal_number)
            self.child.wait()

    def get_cpu_seconds(self):
        fields = Path(f"/proc/{self.child.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def get_metrics(self):
        """Returns a relay's metrics without the prefix hopproof_relay_, or an empty dict if it does not reply."""
        status, text = send_http(self.port + 2, "GET", "/metrics", timeout=5)
        rows = [line.rsplit(" ", 1) for line in text.splitlines() if line.startswith("hopproof_relay_")] if status == 200 else []
        return {name.removeprefix("hopproof_relay_"): float(value) for name, value in rows}

    def send_request(self, method, path, body=None):
        credential = tomllib.loads((self.directory / "operator.toml").read_text())["credential"]
        return send_http(self.port + 2, method, f"/v1/networks/{self.asn}/{path}", body, credential)

    def require_success(self, method, path, body=None):
        status, response = self.send_request(method, path, body)
        if status != 200:
            raise SetupError(f"{method} {path} at {self} returned {status}: {response}")
        return response

    def get_status(self):
        return self.send_request("GET", "status")[1]

    def wait_for_state(self, state, timeout=120):
        def has_state():
            if not self.is_running():
                raise SetupError(f"{self} has exited: {self.output_file.read_text()[-600:]}")
            return self.get_status().get("state") == state
        wait_until(has_state, timeout, f"{self} has the state {state}")
        return self


class Federation:
    def __init__(self, directory):
        self.directory, self.processes = Path(directory), []
        self.federation_file = self.directory / "federation/federation.toml"
        self.replicas, self.relays, self.nodes, self.lab_directory = [], [], [], None

    def add_process(self, name, kind):
        self.processes.append(Process(self.directory, name, kind, len(self.processes)))
        return self.processes[-1]

    def run_operator_command(self, command, *arguments, check=True):
        return run_command("federation", command, "--federation", self.federation_file, *arguments, check=check)

    def create_relays(self, count, is_listed=True, is_distant=False):
        """Creates `count` relays, which are not started. Distant ones need `start_delay_device`."""
        relays = [self.add_process(f"relay-{len(self.relays) + index}", "relay") for index in range(count)]
        self.relays += relays

        def create_relay(relay):
            relay.address = f"{DISTANT_ADDRESS}:{relay.port}" if is_distant else relay.address
            run_command("relay", "init", "--directory", relay.directory, "--address", relay.address,
                        "--listen", f"{DEVICE_ADDRESS}:{relay.port}" if is_distant else relay.address,
                        "--metrics-listen", f"127.0.0.1:{relay.port + 2}")
            shutil.copy(self.federation_file, relay.directory)
            relay.add_settings(warm_up_seconds=0)
        run_parallel(create_relay, relays)
        if is_listed and relays:
            self.run_operator_command("add-relay", *(relay.directory / "relay.json" for relay in relays))
        return relays

    def create_nodes(self, *asns):
        """Creates and admits one node for each of `asns`, which is not started."""
        nodes = [self.add_process(f"as{asn}", "node") for asn in asns]
        self.nodes += nodes

        def create_node(node_and_asn):
            node, node.asn = node_and_asn
            run_command("init", "--as", node.asn, "--federation", self.federation_file, "--directory", node.directory,
                        "--peer-listen", node.address, "--stream-listen", f"127.0.0.1:{node.port + 1}",
                        "--http-listen", f"127.0.0.1:{node.port + 2}")
            node.add_settings(warm_up_seconds=0)
        run_parallel(create_node, zip(nodes, asns))
        self.run_operator_command("admit", *(node.directory / "admission.json" for node in nodes))
        return nodes

    def start_log(self, *asn_ranges, replica_count=1):
        """Starts the replicas, and lists `asn_ranges`."""
        self.replicas = [self.add_process(f"log-{index}", "log") for index in range(replica_count)]
        run_parallel(lambda replica: run_command("log", "init", "--directory", replica.directory, "--address", replica.address),
                     self.replicas)
        run_command("federation", "create", "--directory", self.federation_file.parent,
                    *(replica.directory / "replica.json" for replica in self.replicas))
        for replica in self.replicas:
            shutil.copy(self.federation_file, replica.directory)
        run_parallel(lambda replica: run_command("log", "bootstrap", "--config", replica.config_file), self.replicas)
        for replica in self.replicas:
            replica.java_options = COMMAND_OPTIONS
            replica.start()
        wait_until(lambda: self.run_operator_command("list-asns", *asn_ranges, check=False).returncode == 0, 90, "the ASNs are listed")

    def stop(self):
        for process in self.processes:
            process.stop()
        for replica in self.replicas:
            if (replica.directory / "replica.json").exists():
                fingerprint = re.search("[0-9a-f]{64}", (replica.directory / "replica.json").read_text())[0]
                Path(f"/dev/shm/hopproof-log-{fingerprint}").unlink(missing_ok=True)
        if self.lab_directory:
            run_command("lab", "down", "--lab", self.lab_directory, check=False)


def run_main(scenario):
    """Runs `scenario(federation)` in a new network namespace. It returns (whether the bug showed, a summary).
    With KEEP_DIRECTORY set, the temporary directory is not deleted."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.get("PARENT_NETWORK_NAMESPACE", namespace) == namespace:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], dict(os.environ, PARENT_NETWORK_NAMESPACE=namespace))
    signal.signal(signal.SIGTERM, lambda *unused: sys.exit(2))
    federation = Federation(tempfile.mkdtemp(prefix="hopproof-relay-"))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        has_bug, summary = scenario(federation)
        exit_status, summary = int(has_bug), ("BUG: " if has_bug else "OK: ") + summary
    except Exception as error:
        traceback.print_exc()
        exit_status, summary = 2, f"SET-UP FAILED: {error}"
    finally:
        federation.stop()
        if os.environ.get("KEEP_DIRECTORY"):
            print(federation.directory)
        else:
            shutil.rmtree(federation.directory, ignore_errors=True)
    print(summary, flush=True)
    sys.exit(exit_status)
