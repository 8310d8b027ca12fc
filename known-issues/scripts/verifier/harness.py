"""Starts a federation with the production commands, and provides HTTP and stream protocol clients."""
import concurrent.futures
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from collections import namedtuple
from pathlib import Path

HOPPROOF = os.path.abspath(os.environ.get("HOPPROOF", "./hopproof"))
JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:-UsePerfData -XX:ActiveProcessorCount=2"
OPTIMIZING_JAVA_OPTIONS = "-XX:ActiveProcessorCount=3"
VERDICTS = ["valid", "invalid", "unknown", "refused"]
REASONS = [None, "route_leak", "peering_unconfirmed", "role_conflict", "no_commitment", "unreachable", "timeout",
           "bad_proof", "budget_exceeded", "stale_log", "overloaded", "malformed_path", "neighbor_unlisted"]

Result = namedtuple("Result", "verdict reason ramp_check leak_proven lacks_link_token asns hops aspa_codes detail")


class SetupError(Exception):
    pass


def format_result(result):
    return result.verdict + (f" ({result.reason})" if result.reason else "") + (", leak_proven" if result.leak_proven else "")


def run_command(*arguments, check=True):
    process = subprocess.run([HOPPROOF, *map(str, arguments)], capture_output=True, text=True, timeout=180,
                             env=dict(os.environ, HOPPROOF_JAVA_OPTIONS=JAVA_OPTIONS + " -Xmx512m"))
    if check and process.returncode:
        raise SetupError(f"hopproof {arguments} exited with {process.returncode}: {process.stderr[-600:]}")
    return process


def run_parallel(function, items):
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        return list(pool.map(function, items))


def wait_until(condition, timeout, description):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise SetupError(f"timeout of {timeout} s expired while waiting for {description}")
        time.sleep(0.2)


def send_http(address, method, target, credential=None, body=None):
    """Returns (HTTP status, parsed body). Status 0 is a connection error."""
    connection = http.client.HTTPConnection(address, timeout=30)
    try:
        connection.request(method, target, None if body is None else json.dumps(body),
                           {"Authorization": f"Bearer {credential}"} if credential else {})
        response = connection.getresponse()
        content = response.read().decode()
        return response.status, json.loads(content) if content.startswith("{") else content
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


class Federation:
    """Three log replicas, `relay_count` relays and one node process for each member."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="hopproof-"))
        self.federation_file = self.directory / "federation/federation.toml"
        self.processes, self.heap_mib, self.java_options, self.tokens = {}, {}, {}, {}
        self.unused_ports, self.reservations = random.sample(range(5000, 6000), 1000), []

    def allocate_address(self):
        """Reserves a port with a bound socket. SO_REUSEADDR is set after the bind, so only a server can share it."""
        while True:
            port, reservation = self.unused_ports.pop(), socket.socket()
            try:
                reservation.bind(("127.0.0.1", port))
            except OSError:
                reservation.close()
                continue
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self.reservations.append(reservation)
            return f"127.0.0.1:{port}"

    def edit_config(self, name, suffix=""):
        path = self.get_config(name)
        text = re.sub(r"(?m)^(threads|warm_up_seconds) .*\n", "", path.read_text())
        path.write_text("threads = 2\nwarm_up_seconds = 0\n" + text + "\n" + suffix)

    def get_config(self, name):
        return self.directory / name / (("node" if name.startswith("as") else name.rstrip("0123456789")) + ".toml")

    def run_federation_command(self, command, *arguments):
        return run_command("federation", command, "--federation", self.federation_file, *arguments)

    def create_relay(self, name):
        run_command("relay", "init", "--directory", self.directory / name, "--address", self.allocate_address(),
                    "--metrics-listen", self.allocate_address())
        shutil.copy(self.federation_file, self.directory / name)
        self.edit_config(name)

    def create_node(self, asn, config_suffix=""):
        run_command("init", "--as", asn, "--federation", self.federation_file, "--directory", self.directory / f"as{asn}",
                    "--peer-listen", self.allocate_address(), "--stream-listen", self.allocate_address(),
                    "--http-listen", self.allocate_address())
        self.edit_config(f"as{asn}", config_suffix)

    def start(self, policies, listed_asns="64496-64511", relay_count=2, config_suffixes=None):
        """`policies` maps each member's ASN to its lists. Customers default to the members that name it as a provider."""
        replicas, self.relays = ["log0", "log1", "log2"], [f"relay{index}" for index in range(relay_count)]
        run_command("--version")
        run_parallel(lambda name: run_command("log", "init", "--directory", self.directory / name, "--address",
                                              self.allocate_address()), replicas)
        run_command("federation", "create", "--directory", self.directory / "federation",
                    *(self.directory / name / "replica.json" for name in replicas))

        def start_replica(name):
            shutil.copy(self.federation_file, self.directory / name)
            run_command("log", "bootstrap", "--config", self.get_config(name))
            self.start_process(name)
        run_parallel(start_replica, replicas)
        run_parallel(self.create_relay, self.relays)
        run_parallel(lambda asn: self.create_node(asn, (config_suffixes or {}).get(asn, "")), policies)
        wait_until(lambda: not run_command("log", "status", "--federation", self.federation_file, check=False).returncode,
                   60, "a log leader")
        self.run_federation_command("list-asns", listed_asns)
        if self.relays:
            self.run_federation_command("add-relay", *(self.directory / name / "relay.json" for name in self.relays))
        self.run_federation_command("admit", *(self.directory / f"as{asn}/admission.json" for asn in policies))
        for name in self.relays + [f"as{asn}" for asn in policies]:
            self.start_process(name)
        for asn, policy in policies.items():
            customers = [other for other, lists in policies.items() if asn in lists.get("providers", ())]
            self.set_policy(asn, {"providers": [], "peers": [], "customers": customers, **policy})
        for asn in policies:
            self.wait_for_node(asn)
            self.fetch_tokens(asn)
        for name in self.relays:
            wait_until(lambda: self.get_relay_metric(name, "bundles") == len(policies), 60, f"the bundles at {name}")
        time.sleep(6)

    def start_process(self, name):
        config, java_options = self.get_config(name), self.java_options.get(name, JAVA_OPTIONS)
        with open(self.directory / f"{name}.out", "a") as output:
            self.processes[name] = subprocess.Popen(
                [HOPPROOF, config.stem, "--config", config], stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                env=dict(os.environ, HOPPROOF_JAVA_OPTIONS=f"{java_options} -Xmx{self.heap_mib.get(name, 256)}m"))

    def stop_process(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def close(self):
        for name in list(self.processes):
            self.stop_process(name)
        for path in self.directory.glob("log*/replica.json"):
            Path("/dev/shm/hopproof-log-" + re.search("[0-9a-f]{64}", path.read_text())[0]).unlink(missing_ok=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_profile(self, asn):
        return tomllib.loads((self.directory / f"as{asn}/operator.toml").read_text())

    def send_request(self, asn, method, path, body=None):
        profile = self.get_profile(asn)
        return send_http(profile["http_address"], method, path if path.startswith("/") else f"/v1/networks/{asn}/{path}",
                         profile["credential"], body)

    def require_request(self, asn, method, path, body=None):
        status, content = self.send_request(asn, method, path, body)
        if status != 200:
            raise SetupError(f"{method} {path} at AS{asn} returned {status}: {content}")
        return content

    def set_policy(self, asn, policy):
        wait_until(lambda: self.send_request(asn, "PUT", "policy", policy)[0] == 200, 90, f"the policy of AS{asn}")

    def wait_for_node(self, asn):
        wait_until(lambda: self.send_request(asn, "GET", "/health")[0] == 200, 90, f"/health of AS{asn}")

    def get_relay_metric(self, name, metric):
        address = tomllib.loads(self.get_config(name).read_text())["metrics_listen"]
        match = re.search(rf"(?m)^hopproof_relay_{metric} (\S+)", send_http(address, "GET", "/metrics")[1])
        return float(match[1]) if match else None

    def fetch_tokens(self, asn):
        self.tokens.update(parse_tokens(asn, self.require_request(asn, "GET", "tokens")))

    def list_communities(self, verifier, path):
        """Returns both halves of the tokens that the routers at both ends of each hop attach."""
        return [community for receiver, sender in zip((verifier, *path), path)
                for key in ((sender, receiver, "export"), (receiver, sender, "import"))
                for community in self.tokens.get(key, ())]

    def open_stream(self, asn):
        profile = self.get_profile(asn)
        return StreamClient(profile["stream_address"], asn, profile["credential"])


def parse_tokens(asn, document):
    """Returns the encoded communities by (ASN, neighbor, "import" or "export")."""
    return {(asn, link["neighbor"], direction): [struct.pack(">III", *map(int, value.split(":")))
                                                 for key, value in link.items() if direction in key and value]
            for link in document["links"] for direction in ("import", "export")}


def encode_frame(frame_type, body):
    return struct.pack(">I", frame_type << 24 | len(body)) + body


def encode_update(path, communities=(), role=0, flags=0):
    return struct.pack(f">BBBBIHH{len(path)}I", flags, role, 0, 0, 0, len(path), len(communities), *path) + b"".join(communities)


def decode_result(data):
    """A hop is (sender's answer, receiver's answer, sender's epoch, receiver's epoch, hop type)."""
    verdict, reason, ramp_check, flags, hop_count = struct.unpack_from(">BBBBH", data)
    asns = struct.unpack_from(f">{hop_count + 1}I", data, 6) if hop_count else ()
    offset = 6 + 4 * len(asns)
    hops = tuple((code & 3, code >> 2 & 3, sender_epoch, receiver_epoch, code >> 4)
                 for code, sender_epoch, receiver_epoch in struct.iter_unpack(">BII", data[offset:offset + 9 * hop_count]))
    offset += 9 * hop_count
    aspa_codes = data[offset:offset + hop_count] if flags & 16 else b""
    offset += len(aspa_codes)
    detail = data[offset + 2:offset + 2 + int.from_bytes(data[offset:offset + 2], "big")].decode() if flags & 1 else None
    return Result(VERDICTS[verdict], REASONS[reason], VERDICTS[ramp_check], bool(flags & 4), bool(flags & 8), asns, hops,
                  aspa_codes, detail)


class StreamClient:
    """One session. `routes` has the latest result of each route id, and `results` that of each VERIFY request id."""

    def __init__(self, address, asn, credential):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        host, port = address.rsplit(":", 1)
        self.socket = context.wrap_socket(socket.create_connection((host, int(port)), 10))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.request_count, self.unanswered, self.results, self.routes = b"", 0, set(), {}, {}
        self.output = [encode_frame(1, b"HPRS\0\2"), encode_frame(2, struct.pack(">II", 0, asn) + credential.encode())]

    def queue_request(self, frame_type, body):
        self.request_count += 1
        self.unanswered.add(self.request_count)
        self.output.append(encode_frame(frame_type, struct.pack(">II", 0, self.request_count) + body))
        return self.request_count

    def announce_route(self, route_id, *update):
        return self.queue_request(4, struct.pack(">Q", route_id) + encode_update(*update))

    def withdraw_route(self, route_id):
        self.output.append(encode_frame(5, struct.pack(">IQ", 0, route_id)))

    def verify_path(self, *update):
        request_id = self.queue_request(3, encode_update(*update))
        self.wait_for_results()
        return self.results.pop(request_id)

    def wait_for_results(self, timeout=30):
        if not self.receive_until(lambda: not self.unanswered, timeout):
            raise SetupError(f"{len(self.unanswered)} requests have no result after {timeout} s")

    def receive_until(self, condition, timeout):
        """Sends the queued frames and reads results. Returns whether `condition` held within `timeout` seconds."""
        self.socket.settimeout(30)
        self.socket.sendall(b"".join(self.output))
        self.output.clear()
        deadline = time.monotonic() + timeout
        while not condition():
            if time.monotonic() >= deadline:
                return False
            self.socket.settimeout(max(0.001, deadline - time.monotonic()))
            try:
                data = self.socket.recv(1 << 18)
            except TimeoutError:
                continue
            if not data:
                raise SetupError("the node closed the stream connection")
            self.input, offset = self.input + data, 0
            while (end := offset + 4 + int.from_bytes(self.input[offset + 1:offset + 4], "big")) <= len(self.input):
                self.handle_frame(self.input[offset], self.input[offset + 4:end])
                offset = end
            self.input = self.input[offset:]
        return True

    def handle_frame(self, frame_type, body):
        if frame_type in (0x83, 0x84):
            request_id = int.from_bytes(body[4:8], "big")
            self.unanswered.remove(request_id)
            if frame_type == 0x83:
                self.results[request_id] = decode_result(body[8:])
            else:
                self.routes[int.from_bytes(body[8:16], "big")] = decode_result(body[16:])
        elif frame_type == 0x85:
            self.routes[int.from_bytes(body[4:12], "big")] = decode_result(body[12:])
        elif frame_type in (0x86, 0x88):
            raise SetupError(f"stream frame {frame_type:#x}: {body!r}")


def run_scenario(scenario):
    """Calls scenario(federation, is_control), which returns (is_violated, figure), and exits with 0, 1 or 2."""
    signal.signal(signal.SIGTERM, lambda *unused: sys.exit(2))
    federation = Federation()
    try:
        is_violated, figure = scenario(federation, "--control" in sys.argv)
        status = int(is_violated)
    except Exception as error:
        traceback.print_exc()
        for name, process in federation.processes.items():
            print(f"{name} (exit status {process.poll()}):", (federation.directory / f"{name}.out").read_text()[-500:])
        status, figure = 2, f"set-up failed: {error}"
    finally:
        federation.close()
    print(figure)
    sys.exit(status)
