"""Runs a generated federation as separate processes: `hopproof log`, `hopproof node` and `hopproof relay`.

`deploy create` writes the keys and the configuration.

A script passes run_main a function that returns (bug_shows, summary). The exit status is 1 if the bug shows, 0 if the
promise holds and 2 if the set-up failed. KEEP_DIRECTORY=1 keeps the temporary directory.
"""
import base64
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

LAUNCHER = os.path.abspath(os.environ.get("HOPPROOF", "./hopproof"))
COMMAND_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:-UsePerfData -Xmx1g"
DAEMON_OPTIONS = "-XX:TieredStopAtLevel=1 -Xmx1g"
REPLICA_PORT, METRICS_PORT = 8471, 9471
START_TIME = time.monotonic()


class SetupError(Exception):
    pass


def print_step(text):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {text}", flush=True)


def poll_until(predicate, timeout_seconds, interval_seconds=0.2):
    """Returns the first true result of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        result = predicate()
        if result or time.monotonic() > deadline:
            return result or None
        time.sleep(interval_seconds)


def wait_until(description, predicate, timeout_seconds=120):
    result = poll_until(predicate, timeout_seconds)
    if not result:
        raise SetupError(f"timeout after {timeout_seconds} s while waiting for {description}")
    return result


def run_command(*arguments, check=True, timeout_seconds=150):
    """Runs the launcher. After timeout_seconds it kills the command and reports status 124."""
    command = [LAUNCHER, *map(str, arguments)]
    try:
        result = subprocess.run(command, env=dict(os.environ, HOPPROOF_JAVA_OPTIONS=COMMAND_OPTIONS),
                                stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_seconds)
    except subprocess.TimeoutExpired:
        result = subprocess.CompletedProcess(command, 124, "", f"no result after {timeout_seconds} s")
    if check and result.returncode != 0:
        raise SetupError(f"{' '.join(command[1:])} exited with {result.returncode}: {result.stderr.strip()}")
    return result


def send_request(ip, port, method, path, body=None, credential=None, timeout_seconds=40):
    """Returns the HTTP status and body. The status is 0 after a connection error or a timeout."""
    connection = http.client.HTTPConnection(ip, port, timeout=timeout_seconds)
    try:
        headers = {"Content-Type": "application/json"}
        if credential:
            headers["Authorization"] = "Bearer " + credential
        connection.request(method, path, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, json.dumps({"error": str(error)})
    finally:
        connection.close()


class Daemon:
    def __init__(self, federation, name, command):
        self.name, self.command = name, command
        self.directory = federation.deployment / name
        self.data_directory = self.directory / "data"
        self.config_file = self.directory / f"{command}.toml"
        self.output_file = federation.directory / f"{name}.out"
        self.java_options = DAEMON_OPTIONS
        self.process = None
        federation.daemons.append(self)

    def start(self):
        with open(self.output_file, "ab") as output:
            self.process = subprocess.Popen([LAUNCHER, self.command, "--config", str(self.config_file)],
                                            env=dict(os.environ, HOPPROOF_JAVA_OPTIONS=self.java_options),
                                            stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop(self, number=signal.SIGTERM):
        if self.is_running():
            self.process.send_signal(number)
            self.process.wait()

    def kill(self):
        self.stop(signal.SIGKILL)


class Replica(Daemon):
    def __init__(self, federation, index):
        super().__init__(federation, f"log-{index}", "log")
        self.index = index
        self.public_ip = f"127.0.1.{index + 1}"
        self.address = f"{self.public_ip}:{REPLICA_PORT}"
        self.metrics_address = f"{self.public_ip}:{METRICS_PORT}"
        self.config_file.write_text(self.config_file.read_text() + f"\nmetrics_listen = '{self.metrics_address}'\n")
        self.fingerprint = federation.fingerprints[index]

    def remove_marker(self):
        """Has the effect of a reboot on the next start."""
        for directory in ("/dev/shm", "/run/hopproof-log"):
            Path(directory, f"hopproof-log-{self.fingerprint}").unlink(missing_ok=True)

    def read_metrics(self):
        status, text = send_request(self.public_ip, METRICS_PORT, "GET", "/metrics", timeout_seconds=3)
        metrics = {"state": "unreachable"}
        for line in text.splitlines() if status == 200 else []:
            if line.startswith("hopproof_replica_"):
                name, value = line.removeprefix("hopproof_replica_").rsplit(" ", 1)
                if not name.startswith("state{"):
                    metrics[name] = int(float(value))
                elif float(value):
                    metrics["state"] = name.split('"')[1]
        return metrics

    def get_state(self):
        return self.read_metrics()["state"]

    def is_ready(self):
        return self.get_state() in ("leader", "follower")


class Host(Daemon):
    def __init__(self, federation, index):
        super().__init__(federation, f"host-{index}", "node")
        description = json.loads((self.directory / "host.json").read_text())
        self.asns = [asn & 0xFFFFFFFF for asn in description["asns"]]
        self.secret = base64.b64decode(description["secret"])
        self.ip, port = description["http_address"].split(":")
        self.http_port = int(port)

    def derive_credential(self, asn):
        """Returns the operator credential that `deploy create` has given the network."""
        return hashlib.sha256((self.secret + struct.pack(">I", asn) + b"operator").ljust(52, b"\0")).hexdigest()

    def call_api(self, asn, method, path, body=None, timeout_seconds=40):
        status, text = send_request(self.ip, self.http_port, method, f"/v1/networks/{asn}/{path}", body,
                                    self.derive_credential(asn), timeout_seconds)
        return status, json.loads(text)

    def read_metrics(self):
        text = send_request(self.ip, self.http_port, "GET", "/metrics", None, self.derive_credential(self.asns[0]), 10)[1]
        return {name: float(value) for name, value in re.findall(r"^hopproof_(\S+) (\S+)$", text, re.MULTILINE)}

    def is_healthy(self):
        return send_request(self.ip, self.http_port, "GET", "/health", timeout_seconds=5)[0] == 200


class Federation:
    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="hopproof-log-"))
        self.deployment = self.directory / "deployment"
        self.federation_file = self.directory / "federation.toml"
        self.lab_directory = self.directory / "lab"
        self.daemons, self.replicas, self.hosts, self.relays, self.background_processes = [], [], [], [], []

    def create(self, network_count, replica_count=3, host_count=2, relay_count=1):
        machines = [f"127.0.1.{index + 1}:{REPLICA_PORT} log" for index in range(replica_count)]
        machines += [f"127.1.{index // 250}.{index % 250 + 1}:8471 host" for index in range(host_count)]
        machines += [f"127.0.4.{index + 1}:8471 relay" for index in range(relay_count)]
        (self.directory / "machines.txt").write_text("\n".join(machines) + "\n")
        run_command("deploy", "create", "--deployment", self.deployment, "--machines", self.directory / "machines.txt",
                    "--networks", network_count, "--host-setting", "warm_up_seconds=0",
                    "--host-setting", "threads=2")
        shutil.copy(self.deployment / "log-0" / "federation.toml", self.federation_file)
        self.fingerprints = [record["fingerprint"] for record in tomllib.loads(self.federation_file.read_text())["replicas"]]
        self.replicas += [Replica(self, index) for index in range(replica_count)]
        self.hosts += [Host(self, index) for index in range(host_count)]
        self.relays += [Daemon(self, f"relay-{index}", "relay") for index in range(relay_count)]
        for relay in self.relays:
            relay.config_file.write_text(re.sub(r"warm_up_seconds = \d+", "warm_up_seconds = 0", relay.config_file.read_text()))
        self.policies = {policy["asn"]: policy
                         for policy in map(json.loads, (self.deployment / "policies.jsonl").read_text().splitlines())}

    def start_log(self):
        """Starts the replicas and the relays. `deploy start` runs log-0 until it has listed and admitted the networks."""
        first = self.replicas[0]
        for replica in self.replicas[1:]:
            replica.start()
        run_command("deploy", "start", "--deployment", self.deployment, "--machine", first.address,
                    "--lab", self.lab_directory, *(f"--jvm-option={option}" for option in DAEMON_OPTIONS.split()))
        wait_until("the admissions", lambda: not (self.lab_directory / "log-0" / "enrollment.bin").exists())
        run_command("lab", "down", "--lab", self.lab_directory)
        shutil.rmtree(first.data_directory)
        shutil.move(self.lab_directory / "log-0" / "data", first.data_directory)
        shutil.rmtree(self.lab_directory)
        for daemon in [first, *self.relays]:
            daemon.start()
        return self.wait_for_leader(self.replicas)

    def start_hosts(self):
        for host in self.hosts:
            host.start()
        wait_until("healthy hosts", lambda: all(host.is_healthy() for host in self.hosts), 200)

    def find_leader(self, replicas):
        return next((replica for replica in replicas if replica.get_state() == "leader"), None)

    def wait_for_leader(self, replicas):
        return wait_until("a leader and its followers",
                          lambda: all(replica.is_ready() for replica in replicas) and self.find_leader(replicas))

    def delay_system_calls(self, daemon, file, system_calls, delay_seconds):
        return self.inject_disk_fault(daemon, file, system_calls, f"delay_enter={int(delay_seconds * 1e6)}")

    def inject_disk_fault(self, daemon, file, system_calls, fault):
        """Attaches strace, which applies fault (such as 'error=EIO') to system_calls on file. Returns its process."""
        tracer = subprocess.Popen(
            ["strace", "-f", "-qq", "-o", str(self.directory / f"{daemon.name}.trace"), "-e", "signal=none",
             "-e", f"trace={system_calls}", "-e", f"inject={system_calls}:{fault}",
             "-P", str(file), "-p", str(daemon.process.pid)], stderr=subprocess.DEVNULL)
        self.background_processes.append(tracer)

        def is_attached():
            try:
                return all(f"TracerPid:\t{tracer.pid}\n" in status.read_text()
                           for status in Path(f"/proc/{daemon.process.pid}/task").glob("*/status"))
            except OSError:
                return False
        wait_until("strace to attach", is_attached, 15)
        return tracer

    def close(self):
        if self.lab_directory.exists():
            run_command("lab", "down", "--lab", self.lab_directory, check=False)
        for process in self.background_processes:
            process.kill()
            process.wait()
        for daemon in self.daemons:
            daemon.kill()
        for replica in self.replicas:
            replica.remove_marker()
        if os.environ.get("KEEP_DIRECTORY"):
            print_step(f"kept {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


def enter_network_namespace():
    """Runs the script again under `unshare --net`, unless loopback is already the only interface."""
    if [name for _, name in socket.if_nameindex()] != ["lo"] and not os.environ.get("IS_IN_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IS_IN_NAMESPACE="1"))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=False)


def run_main(scenario):
    """Calls scenario(federation, is_control), prints its summary and exits."""
    enter_network_namespace()
    signal.signal(signal.SIGTERM, lambda number, frame: sys.exit(2))
    federation = Federation()
    try:
        bug_shows, summary = scenario(federation, "--control" in sys.argv[1:])
        status = int(bool(bug_shows))
    except Exception as error:
        traceback.print_exc()
        status, summary = 2, f"set-up failed: {error}"
    finally:
        federation.close()
    print(summary, flush=True)
    os._exit(status)
