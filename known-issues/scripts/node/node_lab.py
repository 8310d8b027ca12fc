"""Starts a federation with the production commands. Provides HTTP, stream, BMP and RTR clients, and a wall clock for each process."""
import asyncio
import collections
import concurrent.futures
import http.client
import json
import os
import random
import re
import select
import shutil
import signal
import socket
import ssl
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
JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:-UsePerfData -XX:ActiveProcessorCount=2"
OPTIMIZING_JAVA_OPTIONS = "-XX:ActiveProcessorCount=3"
VERDICTS = ["valid", "invalid", "unknown", "refused"]
REASONS = [None, "route_leak", "peering_unconfirmed", "role_conflict", "no_commitment", "unreachable", "timeout",
           "bad_proof", "budget_exceeded", "stale_log", "overloaded", "malformed_path", "neighbor_unlisted"]

ANNOUNCE_HEADER, ROUTE_RESULT_IDS = struct.Struct(">IIIQ"), struct.Struct(">IQ")

Result = collections.namedtuple(
    "Result", "verdict reason ramp_check leak_proven leak_held lacks_link_token asns hops aspa_codes detail")


class SetupError(Exception):
    pass


def format_result(result):
    return (result.verdict + (f" ({result.reason})" if result.reason else "") + (", leak_proven" if result.leak_proven else "")
            + (", leak_held" if result.leak_held else "") + (f": {result.detail}" if result.detail else ""))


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


async def serve_delaying_proxy(listen_address, target_address, delay_seconds):
    async def forward_delayed(reader, writer):
        loop = asyncio.get_running_loop()
        try:
            while data := await reader.read(1 << 18):
                loop.call_later(delay_seconds, writer.write, data)
        except OSError:
            pass
        loop.call_later(delay_seconds, writer.close)

    async def handle_connection(reader, writer):
        try:
            target_reader, target_writer = await asyncio.open_connection(*target_address.split(":"))
        except OSError:
            return writer.close()
        await asyncio.gather(forward_delayed(reader, target_writer), forward_delayed(target_reader, writer))
    await (await asyncio.start_server(handle_connection, *listen_address.split(":"))).serve_forever()


class Federation:
    """Three log replicas, `relay_count` relays and one node process for each member."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="hopproof-"))
        self.federation_file = self.directory / "federation/federation.toml"
        self.processes, self.heap_mib, self.java_options, self.command_prefixes, self.tokens = {}, {}, {}, {}, {}
        self.relay_delay_seconds = 0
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
        """With `relay_delay_seconds`, a proxy delays the relay's connections by that time in each direction."""
        address = listen_address = self.allocate_address()
        if self.relay_delay_seconds:
            listen_address = self.allocate_address()
            proxy = serve_delaying_proxy(address, listen_address, self.relay_delay_seconds)
            threading.Thread(target=asyncio.run, args=(proxy,), daemon=True).start()
        run_command("relay", "init", "--directory", self.directory / name, "--address", address, "--listen", listen_address,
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
                [*self.command_prefixes.get(name, ()), HOPPROOF, config.stem, "--config", config],
                stdin=subprocess.DEVNULL, stdout=output, stderr=output,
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
        wait_until(lambda: self.send_request(asn, "PUT", "policy?force=true", policy)[0] == 200, 90, f"the policy of AS{asn}")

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

    def get_metrics(self, asn):
        text = self.require_request(asn, "GET", "/metrics")
        return {name: float(value) for name, value in re.findall(r"(?m)^hopproof_(\S+) (\S+)", text)}

    def read_output(self, name):
        return (self.directory / f"{name}.out").read_text()

    def open_stream(self, asn, version=3):
        profile = self.get_profile(asn)
        return StreamClient(profile["stream_address"], asn, profile["credential"], version)

    def restart_node(self, asn):
        self.stop_process(f"as{asn}", signal.SIGTERM)
        self.start_process(f"as{asn}")
        self.wait_for_node(asn)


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
    return Result(VERDICTS[verdict], REASONS[reason], VERDICTS[ramp_check], bool(flags & 4), bool(flags & 32),
                  bool(flags & 8), asns, hops, aspa_codes, detail)


class ConnectionClosed(SetupError):
    pass


class StreamClient:
    """One connection, with session 0 open. It reads while it sends. `routes` has the latest encoded result of each route id."""

    def __init__(self, address, asn, credential, version=3):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        host, port = address.rsplit(":", 1)
        self.socket = context.wrap_socket(socket.create_connection((host, int(port)), 10))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setblocking(False)
        self.input, self.unsent, self.request_count, self.result_count = b"", memoryview(b""), 0, 0
        self.results, self.routes, self.interned_results = {}, {}, {}
        self.overloaded_count, self.change_count, self.mark_count = 0, 0, 0
        self.on_route_result, self.keeps_routes = None, True
        self.asn, self.credential = asn, credential
        self.output = [encode_frame(1, b"HPRS" + struct.pack(">H", version))]
        self.open_session(0)

    def open_session(self, session_id):
        self.output.append(encode_frame(2, struct.pack(">II", session_id, self.asn) + self.credential.encode()))

    def announce_route(self, route_id, update, session_id=0):
        self.request_count += 1
        self.output.append(ANNOUNCE_HEADER.pack(4 << 24 | 16 + len(update), session_id, self.request_count, route_id) + update)
        return self.request_count

    def count_routes(self):
        """Returns the number of routes for each formatted result."""
        counts = collections.Counter()
        for encoded, count in collections.Counter(self.routes.values()).items():
            counts[format_result(decode_result(encoded))] += count
        return dict(counts)

    def wait_for_results(self, timeout=60):
        if not self.receive_until(lambda: self.result_count >= self.request_count, timeout):
            raise SetupError(f"{self.request_count - self.result_count} requests have no result after {timeout} s")

    def receive_for(self, seconds):
        self.receive_until(lambda: False, seconds)

    def receive_until(self, condition, timeout):
        """Sends the queued frames and reads results. Returns whether `condition` held within `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while self.output or self.unsent or not condition():
            if time.monotonic() >= deadline:
                return False
            try:
                self.send_output()
                if not self.read_input():
                    select.select([self.socket], [self.socket] if self.unsent else [], [], 0.02)
            except OSError as error:
                raise ConnectionClosed(f"the stream connection failed: {error!r}")
        return True

    def send_output(self):
        if not self.unsent and self.output:
            self.unsent, self.output = memoryview(b"".join(self.output)), []
        try:
            while self.unsent:
                self.unsent = self.unsent[self.socket.send(self.unsent[:1 << 16]):]
        except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
            pass

    def read_input(self):
        chunks = [self.input]
        try:
            while len(chunks) < 16:
                chunks.append(self.socket.recv(1 << 16))
                if not chunks[-1]:
                    raise ConnectionClosed("the node closed the stream connection")
        except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
            pass
        data, offset = b"".join(chunks), 0
        while (end := offset + 4 + int.from_bytes(data[offset + 1:offset + 4], "big")) <= len(data):
            self.handle_frame(data[offset], data, offset + 4, end)
            offset = end
        self.input = data[offset:]
        return len(chunks) > 1

    def handle_frame(self, frame_type, data, start, end):
        if frame_type in (0x84, 0x85) and not self.keeps_routes:
            self.result_count += frame_type == 0x84
        elif frame_type in (0x84, 0x85):
            request_id = None
            if frame_type == 0x84:
                request_id, route_id = ROUTE_RESULT_IDS.unpack_from(data, start + 4)
                encoded = data[start + 16:end]
                self.result_count += 1
                self.overloaded_count += encoded[1] == 10
            else:
                route_id, encoded = int.from_bytes(data[start + 4:start + 12], "big"), data[start + 12:end]
                self.change_count += 1
            self.routes[route_id] = encoded = self.interned_results.setdefault(encoded, encoded)
            if self.on_route_result:
                self.on_route_result(request_id, route_id, encoded)
        elif frame_type == 0x83:
            self.result_count += 1
            self.results[int.from_bytes(data[start + 4:start + 8], "big")] = data[start + 8:end]
        elif frame_type == 0x89:
            self.mark_count += 1 if data[start + 4] else -1
        elif frame_type in (0x86, 0x88):
            raise ConnectionClosed(f"stream frame {frame_type:#x}: {data[start:end]!r}")

    def withdraw_route(self, route_id):
        self.output.append(encode_frame(5, struct.pack(">IQ", 0, route_id)))

    def get_route(self, route_id):
        return decode_result(self.routes[route_id])


def encode_bgp_message(message_type, body):
    return b"\xff" * 16 + struct.pack("!HB", 19 + len(body), message_type) + body


def encode_bgp_open(asn, capabilities=()):
    parameters = b"".join(bytes([2, len(value) + 2, code, len(value)]) + value
                          for code, value in [(1, b"\0\1\0\1"), (65, struct.pack("!I", asn)), *capabilities])
    return encode_bgp_message(1, struct.pack("!BHHIB", 4, asn, 90, asn, len(parameters)) + parameters)


class BmpRouter:
    """The BMP session of a router of `asn` with one customer, at the node's default port."""

    def __init__(self, asn, customer):
        self.socket = socket.create_connection(("127.0.0.1", 11019), 10)
        address = socket.inet_aton("198.51.100.1")
        self.peer_header = bytes(22) + address + struct.pack("!I", customer) + address + bytes(8)
        self.send_message(4, struct.pack("!HH4sHH4s", 1, 4, b"test", 2, 4, b"edge"))
        self.send_message(3, self.peer_header + bytes(12) + socket.inet_aton("198.51.100.2") + struct.pack("!HH", 179, 40000)
                          + encode_bgp_open(asn, [(9, b"\0")]) + encode_bgp_open(customer))

    def send_message(self, message_type, body):
        self.socket.sendall(struct.pack("!BIB", 3, 6 + len(body), message_type) + body)

    def send_routes(self, prefix_indexes, path):
        """The prefixes are the /24s with these indexes, counted from 10.0.0.0. A `path` of None withdraws them."""
        prefixes = b"".join(struct.pack("!I", (24 << 24) + (10 << 16) + index) for index in prefix_indexes)
        if path is None:
            body = struct.pack("!H", len(prefixes)) + prefixes + bytes(2)
        else:
            values = [b"\0", struct.pack(f"!BB{len(path)}I", 2, len(path), *path), socket.inet_aton("198.51.100.1")]
            attributes = b"".join(struct.pack("!BBH", 0x50, code, len(value)) + value for code, value in enumerate(values, 1))
            body = struct.pack("!HH", 0, len(attributes)) + attributes + prefixes
        self.send_message(0, self.peer_header + encode_bgp_message(2, body))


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
