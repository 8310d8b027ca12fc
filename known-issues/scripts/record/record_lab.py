"""Creates a federation with hopproof's production commands: log replicas, one relay, and hosts as separate processes.

Connections to the replicas pass through TCP proxies, which can delay or drop the traffic of one process.
"""
import concurrent.futures
import copy
import glob
import http.client
import json
import os
import queue
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from pathlib import Path

HOPPROOF = os.path.abspath(os.environ.get("HOPPROOF", "./hopproof"))
JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:-UsePerfData -XX:ActiveProcessorCount=2 -Xmx512m"
IP_ADDRESS = "127.0.0.1"
IS_CONTROL = "--control" in sys.argv
START_SECONDS = time.monotonic()


class SetupError(Exception):
    pass


def print_progress(*values):
    print(f"[{time.monotonic() - START_SECONDS:6.1f}]", *values, flush=True)


def create_environment(java_options=JAVA_OPTIONS):
    return dict(os.environ, HOPPROOF_JAVA_OPTIONS=java_options)


def run_command(*arguments, check=True, wrapper=()):
    result = subprocess.run([*wrapper, HOPPROOF, *map(str, arguments)], capture_output=True, text=True, timeout=180,
                            stdin=subprocess.DEVNULL, env=create_environment())
    result.output = " ".join((result.stdout + result.stderr).split())
    if check and result.returncode:
        raise SetupError(f"hopproof {' '.join(map(str, arguments))} exited with {result.returncode}: {result.stderr[-600:]}")
    return result


def poll_until(condition, timeout_seconds):
    """Returns the first true value of `condition`, or its last value after the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return value


def wait_until(description, condition, timeout_seconds=60):
    if not (value := poll_until(condition, timeout_seconds)):
        raise SetupError(f"timeout of {timeout_seconds} s waiting for {description}")
    return value


def run_parallel(function, items, thread_count=4):
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


class Process:
    def __init__(self, federation, name, command):
        self.federation, self.name, self.command = federation, name, command
        self.directory = federation.directory / name
        self.config = self.directory / f"{command}.toml"
        self.output_file = federation.directory / f"{name}.out"
        self.process, self.environment = None, create_environment()
        federation.processes.append(self)

    def prepend_settings(self, **settings):
        text = self.config.read_text()
        for key, value in settings.items():
            text = f"{key} = {json.dumps(value)}\n" + re.sub(rf"(?m)^{key} .*\n", "", text)
        self.config.write_text(text)

    def start(self):
        with open(self.output_file, "ab") as output:
            self.process = subprocess.Popen([HOPPROOF, self.command, "--config", self.config], stdout=output,
                                            stderr=output, stdin=subprocess.DEVNULL, env=self.environment)
        return self

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop(self, signal_number=signal.SIGTERM):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(60)

    def kill(self):
        self.stop(signal.SIGKILL)

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def save_disk(self, label="saved"):
        """Copies the data directory, with the process paused."""
        target = self.federation.directory / f"{self.name}.{label}"
        shutil.rmtree(target, ignore_errors=True)
        if is_running := self.is_running():
            self.pause()
            time.sleep(0.2)
        shutil.copytree(self.directory / "data", target)
        if is_running:
            self.resume()

    def restore_disk(self, label="saved"):
        self.erase_disk()
        shutil.copytree(self.federation.directory / f"{self.name}.{label}", self.directory / "data")

    def erase_disk(self):
        shutil.rmtree(self.directory / "data")


class Host(Process):
    def __init__(self, federation, name, asn):
        super().__init__(federation, name, "node")
        self.asn = asn
        self.peer_address, self.stream_address, self.http_address = (federation.allocate_address() for _ in range(3))
        self.address = f"{name}.example.net:8475"
        self.listen_options = ("--directory", self.directory, "--peer-listen", self.peer_address,
                               "--stream-listen", self.stream_address, "--http-listen", self.http_address)

    def configure(self):
        self.prepend_settings(threads=2, warm_up_seconds=0)
        return self

    def run_command(self, *arguments, **options):
        """Runs a command that takes this host's --config."""
        return run_command(*arguments, "--config", self.config, **options)

    def create_backup(self, name, *arguments):
        """Returns the arguments of the `restore` command for a new backup."""
        backup_file = self.federation.directory / name
        self.backup_output = self.run_command("backup", "--output", backup_file, *arguments).output
        passphrase_file = shutil.copy(self.directory / "backup.passphrase", f"{backup_file}.passphrase")
        return "restore", "--input", backup_file, "--passphrase-file", passphrase_file

    def take_recovery_key(self):
        """Moves the recovery key out of the host's directory, and returns its new path."""
        return (self.directory / "recovery.key").rename(self.federation.directory / f"{self.name}.recovery.key")

    def create_replacement(self, name):
        """Returns a host with an empty directory and this host's addresses, which a backup's node.toml has."""
        host = Host(self.federation, name, self.asn)
        host.http_address = self.http_address
        host.directory.mkdir()
        return host

    def select_network(self, asn, credential):
        """Returns a client of another network of this host."""
        client = copy.copy(self)
        client.asn, client.read_credential = asn, lambda: credential
        return client

    def run_client(self, *arguments, check=True):
        """Runs a command that takes this host's operator profile."""
        return run_command(*arguments, "--profile", self.directory / "operator.toml", check=check)

    def read_credential(self, access="operator"):
        return tomllib.loads((self.directory / f"{access}.toml").read_text())["credential"]

    def send_request(self, method, path, body=None, credential=None, timeout_seconds=60):
        """Returns (HTTP status, JSON body). Status 0 is a connection error or a timeout."""
        connection = http.client.HTTPConnection(self.http_address, timeout=timeout_seconds)
        try:
            connection.request(method, path if path.startswith("/") else f"/v1/networks/{self.asn}/{path}",
                               None if body is None else json.dumps(body),
                               {"Authorization": f"Bearer {credential or self.read_credential()}"})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def call_api(self, method, path, body=None):
        status, response = self.send_request(method, path, body)
        if status != 200:
            raise SetupError(f"{method} {path} on {self.name} returned {status}: {response}")
        return response

    def get_state(self):
        status, response = self.send_request("GET", "status", timeout_seconds=5)
        return response.get("state") if status == 200 else f"HTTP {status}: {response.get('error')}"

    def wait_for_state(self, *states):
        if not poll_until(lambda: self.get_state() in states, 90):
            raise SetupError(f"{self.name} has state '{self.get_state()}'; expected one of {states}")
        return self

    def wait_for_health(self):
        wait_until(f"GET /health of {self.name}", lambda: self.send_request("GET", "/health")[0] == 200, 90)
        return self

    def add_standby(self, name, asn=None):
        """Lists and creates a standby, and does not start it."""
        standby = Host(self.federation, name, asn or self.asn)
        invitation = self.federation.directory / f"{name}.invitation"
        self.run_command("standby", "add", "--local-address", self.address, "--address", standby.address,
                         "--output", invitation, "--as", standby.asn)
        run_command("standby", "join", "--input", invitation, *standby.listen_options)
        return standby.configure()

    def set_policy(self, providers=(), peers=(), customers=()):
        return self.call_api("PUT", "policy",
                             {"providers": list(providers), "peers": list(peers), "customers": list(customers)})

    def export_tokens(self, neighbor, direction="export"):
        """Returns the communities of a route sent to `neighbor`, or with `direction` "import" received from it."""
        link = next(link for link in self.call_api("GET", "tokens")["links"] if link["neighbor"] == neighbor)
        return [link[key] for key in (f"{direction}_community", f"{direction}_second_community") if key in link]

    def verify_path(self, as_path, communities=(), role="observer"):
        return self.call_api("POST", "verify", {"as_path": list(as_path), "neighbor_role": role,
                                                "large_communities": list(communities)})

    def ask_question(self, prover_asn, subject, communities=()):
        """Verifies a path of one hop. Returns (the answer of `prover_asn` or None, the verdict's reason)."""
        result = self.verify_path([subject, prover_asn], communities)
        answers = [citation["answer"] for hop in result["hops"] for citation in hop["citations"]
                   if citation["asn"] == prover_asn]
        return (answers[0] if answers else None), result["reason"]


class Federation:
    """ASNs 64496 to 64599 and `extra_asn_count` ASNs from 100000 are listed."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="hopproof-"))
        self.ports = iter(range(4000, 5000))
        self.processes, self.cleanups = [], []
        # By the process that connects to a replica: the one-way delay, and whether its traffic is dropped.
        self.delay_seconds, self.isolated_processes = {}, set()
        self.file = self.directory / "federation/federation.toml"

    def start(self, replica_count=1, extra_asn_count=2000, has_proxies=False):
        self.replicas = [Process(self, f"log{index}", "log") for index in range(replica_count)]
        self.relay = Process(self, "relay", "relay")
        commands = [("relay", "init", "--directory", self.relay.directory, "--address", self.allocate_address())]
        for replica in self.replicas:
            listen = self.allocate_address()
            commands.append(("log", "init", "--directory", replica.directory, "--listen", listen,
                             "--address", self.start_proxy(listen) if has_proxies else listen))
        run_parallel(lambda arguments: run_command(*arguments), commands)
        run_command("federation", "create", "--directory", self.file.parent,
                    *(replica.directory / "replica.json" for replica in self.replicas))
        for process in (*self.replicas, self.relay):
            shutil.copy(self.file, process.directory)
        run_parallel(lambda replica: run_command("log", "bootstrap", "--config", replica.config), self.replicas)
        for replica in self.replicas:
            replica.start()
        self.wait_for_leader()
        run_parallel(lambda arguments: self.run_operator_command(*arguments), [
            ("list-asns", "64496-64599", f"100000-{100000 + extra_asn_count - 1}"),
            ("add-relay", self.relay.directory / "relay.json")])
        self.relay.prepend_settings(threads=2, warm_up_seconds=0)
        self.relay.start()
        return self

    def wait_for_leader(self):
        wait_until("a log leader",
                   lambda: run_command("log", "status", "--federation", self.file, check=False).returncode == 0)

    def run_operator_command(self, command, *arguments, check=True):
        return run_command("federation", command, "--federation", self.file, *arguments, check=check)

    def allocate_address(self):
        return f"{IP_ADDRESS}:{next(self.ports)}"

    def create_networks(self, *asns, appended_config=None):
        """Creates and admits one host for each ASN. `appended_config` is TOML by ASN."""
        hosts = [Host(self, f"as{asn}", asn) for asn in asns]
        run_parallel(lambda host: run_command("init", "--as", host.asn, "--federation", self.file, *host.listen_options),
                     hosts)
        self.run_operator_command("admit", *(host.directory / "admission.json" for host in hosts))
        for host in hosts:
            host.config.write_text(host.config.read_text() + "\n" + (appended_config or {}).get(host.asn, ""))
            host.configure()
        return hosts

    def start_networks(self, *asns, appended_config=None):
        """Like `create_networks`, and starts each host with an empty policy."""
        hosts = [host.start() for host in self.create_networks(*asns, appended_config=appended_config)]
        for host in hosts:
            host.wait_for_state("no_policy").set_policy()
            host.wait_for_health()
        return hosts

    def start_proxy(self, listen_address):
        """Returns a new address that forwards to `listen_address`."""
        address = self.allocate_address()
        listener = socket.create_server((IP_ADDRESS, int(address.split(":")[1])))

        def read_bytes(source, chunks, process):
            try:
                while data := source.recv(1 << 18):
                    chunks.put((time.monotonic() + self.delay_seconds.get(process, 0), data))
            except OSError:
                pass
            chunks.put((0, b""))

        def copy_bytes(source, destination, process):
            chunks = queue.SimpleQueue()
            threading.Thread(target=read_bytes, args=(source, chunks, process), daemon=True).start()
            try:
                while (chunk := chunks.get())[1] and process not in self.isolated_processes:
                    time.sleep(max(0, chunk[0] - time.monotonic()))
                    destination.sendall(chunk[1])
            except OSError:
                pass
            for endpoint in (source, destination):
                try:
                    endpoint.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass

        def serve_connection(client, client_port):
            process = self.find_process(client_port, listener.getsockname()[1])
            with client:
                try:
                    server = socket.create_connection((IP_ADDRESS, int(listen_address.split(":")[1])))
                except OSError:
                    return
                with server:
                    for endpoint in (client, server):
                        endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    thread = threading.Thread(target=copy_bytes, args=(server, client, process), daemon=True)
                    thread.start()
                    copy_bytes(client, server, process)
                    thread.join()

        def accept_connections():
            while True:
                client, (_, client_port) = listener.accept()
                threading.Thread(target=serve_connection, args=(client, client_port), daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        return address

    def find_process(self, client_port, server_port):
        """Returns this federation's daemon that owns the client end of a TCP connection, or None for a command."""
        links = {f"socket:[{fields[9]}]" for table in Path("/proc/net").glob("tcp*")
                 for fields in map(str.split, table.read_text().splitlines()[1:])
                 if fields[1].endswith(f":{client_port:04X}") and fields[2].endswith(f":{server_port:04X}")}
        for process in self.processes:
            for descriptor in glob.glob(f"/proc/{process.process.pid}/fd/*") if process.is_running() else ():
                try:
                    if os.readlink(descriptor) in links:
                        return process
                except OSError:
                    pass
        return None

    def start_shared_host(self, *asns):
        """Restores all networks on the first one's host. Returns that host, and a client for each further network."""
        host, *sources = self.start_networks(*asns)
        run_parallel(Process.stop, (host, *sources))
        for source in sources:
            host.run_command(*source.create_backup(f"{source.name}.backup", "--as", source.asn), "--move")
        host.start().wait_for_state("ready")
        return [host, *(host.select_network(source.asn, source.read_credential()).wait_for_state("ready")
                        for source in sources)]

    def force_recovery(self, replica, **options):
        return run_command("log", "force-recovery", "--config", replica.config, "--key",
                           self.file.with_name("federation.key"), "--accept-data-loss", **options)

    def delete_markers(self):
        """Makes each replica's next start count as one after a reboot."""
        for file in self.directory.glob("log*/replica.json"):
            Path("/dev/shm/hopproof-log-" + re.search("[0-9a-f]{64}", file.read_text())[0]).unlink(missing_ok=True)

    def close(self):
        for cleanup in self.cleanups:
            cleanup()
        for process in self.processes:
            process.kill()
        self.delete_markers()
        if os.environ.get("KEEP_DIRECTORY"):
            print(f"kept {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(scenario):
    """Runs `scenario(federation)` in a new network namespace. It returns (is_violated, summary).

    Exits with 1 for a violation, 0 without one, and 2 after a failed set-up.
    """
    if not os.environ.get("RECORD_LAB_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv],
                   dict(os.environ, RECORD_LAB_NAMESPACE="1"))
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    federation = Federation()
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        is_violated, summary = scenario(federation)
        exit_status = int(is_violated)
    except Exception as error:
        traceback.print_exc()
        exit_status, summary = 2, f"set-up failed: {error}"
    finally:
        federation.close()
    print(summary)
    sys.exit(exit_status)
