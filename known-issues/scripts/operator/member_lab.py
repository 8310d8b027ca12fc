"""Creates a federation with hopproof's production commands, BIRD 3 routers with the shipped filter files, and Prometheus.

BIRD 3 comes from CURRENT_ROUTERS, a tree of unpacked packages as .ci/run creates it.
"""
import concurrent.futures
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.parse
import urllib.request
from pathlib import Path

HOPPROOF = os.path.abspath(os.environ.get("HOPPROOF", "./hopproof"))
CHECKOUT = Path.cwd()
CURRENT_ROUTERS = os.environ.get("CURRENT_ROUTERS", "/opt/hopproof/test-routers")
ENVIRONMENT = dict(os.environ,
                   HOPPROOF_JAVA_OPTIONS="-XX:TieredStopAtLevel=1 -XX:-UsePerfData -XX:ActiveProcessorCount=2 -Xmx384m")
IS_CONTROL = "--control" in sys.argv
ROLE_NUMBERS = {"provider": 0, "route_server": 1, "customer": 3, "peer": 4}


class SetupError(Exception):
    pass


def run_command(*arguments, check=True):
    result = subprocess.run([HOPPROOF, *map(str, arguments)], capture_output=True, text=True, timeout=180,
                            stdin=subprocess.DEVNULL, env=ENVIRONMENT)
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


def run_parallel(function, items):
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        return list(executor.map(function, items))


class Daemon:
    def __init__(self, federation, name, command):
        self.federation, self.name, self.command = federation, name, command
        self.directory = federation.directory / name
        self.config = self.directory / f"{command}.toml"
        self.process = None

    def prepend_settings(self, **settings):
        text = self.config.read_text()
        for key, value in settings.items():
            text = f"{key} = {json.dumps(value)}\n" + re.sub(rf"(?m)^{key} .*\n", "", text)
        self.config.write_text(text)

    def append_config(self, text):
        self.config.write_text(self.config.read_text() + "\n" + text)

    def start(self):
        self.process = self.federation.start_process(self.name, HOPPROOF, self.command, "--config", self.config)
        return self

    def stop(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait(60)


class Host(Daemon):
    def __init__(self, federation, name, asn):
        super().__init__(federation, name, "node")
        self.asn = asn
        self.http_address = federation.allocate_address()
        self.listen_options = ("--directory", self.directory, "--peer-listen", federation.allocate_address(),
                               "--stream-listen", federation.allocate_address(), "--http-listen", self.http_address)

    def run_command(self, *arguments, check=True):
        """Runs a command that takes this host's --config."""
        return run_command(*arguments, "--config", self.config, check=check)

    def run_client(self, *arguments, check=True):
        """Runs a command that takes this host's operator profile."""
        return run_command(*arguments, "--profile", self.directory / "operator.toml", check=check)

    def send_request(self, method, path, body=None):
        """Returns (HTTP status, body text). Status 0 is a connection error or a timeout."""
        credential = tomllib.loads((self.directory / "operator.toml").read_text())["credential"]
        connection = http.client.HTTPConnection(self.http_address, timeout=60)
        try:
            connection.request(method, path if path.startswith("/") else f"/v1/networks/{self.asn}/{path}",
                               None if body is None else json.dumps(body), {"Authorization": f"Bearer {credential}"})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def call_api(self, method, path, body=None):
        status, text = self.send_request(method, path, body)
        if status != 200:
            raise SetupError(f"{method} {path} on {self.name} returned {status}: {text}")
        return json.loads(text)

    def wait_for_state(self, state):
        wait_until(f"the state {state} of {self.name}",
                   lambda: f'"state":"{state}"' in self.send_request("GET", "status")[1], 90)
        return self

    def wait_for_health(self):
        wait_until(f"GET /health of {self.name}", lambda: self.send_request("GET", "/health")[0] == 200, 90)
        return self

    def list_warnings(self):
        """Omits the warning about the recovery key, which every new node has."""
        warnings = self.call_api("GET", "/status")["warnings"] + self.call_api("GET", "status")["warnings"]
        return [warning for warning in warnings if "recovery" not in warning]

    def read_metric(self, name):
        """Returns the sum of all series of `name`."""
        return sum(map(float, re.findall(rf"(?m)^{name}(?:{{.*}})? (\S+)$", self.send_request("GET", "/metrics")[1])))

    def set_policy(self, providers=(), peers=(), customers=()):
        return self.call_api("PUT", "policy",
                             {"providers": list(providers), "peers": list(peers), "customers": list(customers)})

    def list_communities(self, neighbor, direction="export"):
        link = next(link for link in self.call_api("GET", "tokens")["links"] if link["neighbor"] == neighbor)
        return [link[key] for key in (f"{direction}_community", f"{direction}_second_community") if key in link]

    def verify_path(self, as_path, communities=(), role="observer"):
        return self.call_api("POST", "verify", {"as_path": list(as_path), "neighbor_role": role,
                                                "large_communities": list(communities)})

    def add_standby(self, name):
        """Lists and creates a standby, and does not start it."""
        standby = Host(self.federation, name, self.asn)
        invitation = self.federation.directory / f"{name}.invitation"
        self.run_command("standby", "add", "--address", f"{name}.example.net:8475", "--output", invitation)
        run_command("standby", "join", "--input", invitation, *standby.listen_options)
        return standby


class Bird:
    """A BIRD 3 process. `prefix` is a command prefix that enters its network namespace."""

    def __init__(self, federation, name, prefix=()):
        self.federation, self.name, self.prefix = federation, name, prefix
        self.config = federation.directory / f"{name}.conf"
        self.socket = federation.directory / f"{name}.ctl"

    @staticmethod
    def format_command(program):
        library = next(Path(CURRENT_ROUTERS, "usr/lib").glob("*-linux-gnu"))
        return [next(library.glob("ld-linux*")), "--library-path", library, f"{CURRENT_ROUTERS}/usr/sbin/{program}"]

    def start(self, text):
        self.config.write_text(text)
        self.process = self.federation.start_process(
            self.name, *self.prefix, *self.format_command("bird"), "-f", "-c", self.config, "-s", self.socket)
        if not poll_until(lambda: "up and running" in self.run_command("show status"), 60):
            raise SetupError(f"{self.name} did not start: {(self.federation.directory / f'{self.name}.out').read_text()}")
        return self

    def run_command(self, command):
        return subprocess.run([*self.format_command("birdc"), "-s", self.socket, command], capture_output=True,
                              text=True, timeout=30).stdout

    def configure(self, text=None):
        if text is not None:
            self.config.write_text(text)
        if "Reconfigur" not in (output := self.run_command("configure")):
            raise SetupError(f"{self.name} refused its configuration: {output}")


class Router:
    """The router of `host`'s network in a namespace of its own, and one BIRD that plays its neighbors.

    It has the shipped bird-rtr.conf and bird-hopproof.conf, and otherwise follows the tutorial's router.conf.
    `neighbors` maps an ASN to (role, {prefix: (the AS path after that ASN, large communities)}).
    """

    def __init__(self, host, neighbors, index=0):
        self.host, self.neighbors, self.federation = host, neighbors, host.federation
        self.node_address, self.link_address = f"10.0.{index}.1", f"10.0.{index}.2"
        self.loopback_address = f"10.255.0.{index + 1}"
        self.token_file = self.federation.directory / f"tokens{index}.conf"
        holder = self.federation.start_process(f"namespace{index}", "unshare", "--net", "sleep", "3600")
        wait_until("the router's namespace",
                   lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        prefix = ("nsenter", "-n", "-t", str(holder.pid))
        subprocess.run(["sh", "-ec", f"ip link add router{index} type veth peer name node netns {holder.pid};"
                        f"ip address add {self.node_address}/24 dev router{index}; ip link set router{index} up;"
                        f"ip route add {self.loopback_address}/32 via {self.link_address}"], check=True)
        subprocess.run([*prefix, "sh", "-ec", f"ip link set lo up; ip address add {self.loopback_address}/32 dev lo;"
                        f"ip address add {self.link_address}/24 dev node; ip link set node up"], check=True)
        self.bird = Bird(self.federation, f"router{index}", prefix)
        self.neighbor_bird = Bird(self.federation, f"neighbors{index}", prefix)

    def format_tables(self, routers=None, has_rtr=True):
        """Returns the [[bgp]] and [[rtr]] tables for node.toml."""
        return "".join(f'[[{table}]]\nasn = {self.host.asn}\nrouters = {json.dumps(routers or [self.link_address])}\n'
                       f'listen = ["{self.node_address}:{port}"]\n'
                       for table, port in (("bgp", 1790), ("rtr", 7908))[:1 + has_rtr])

    def export_tokens(self):
        self.host.run_client("tokens", "export", "--output", self.token_file)

    def format_neighbor_config(self):
        text = "router id 192.0.2.1;\n"
        for index, (asn, (_, routes)) in enumerate(self.neighbors.items(), 1):
            text += f"ipv4 table table_{asn};\nprotocol static routes_{asn} {{ ipv4 {{ table table_{asn}; }};\n"
            for prefix, (path, communities) in routes.items():
                text += f"  route {prefix} blackhole {{ bgp_path = +empty+; "
                text += "".join(f"bgp_path.prepend({hop}); " for hop in reversed(path))
                text += "".join(f"bgp_large_community.add(({value.replace(':', ',')})); " for value in communities) + "};\n"
            text += (f"}}\nprotocol bgp as{asn} {{ multihop; strict bind; passive; local 127.0.{index}.1 port 1179 as {asn};"
                     f" neighbor 127.0.{index}.10 as {self.host.asn};"
                     f" ipv4 {{ table table_{asn}; import none; export all; next hop address 192.0.2.{index}; }}; }}\n")
        return text

    def format_config(self, router_address=None, filter_file=None):
        shipped = CHECKOUT / "routers/filtering"
        text = f"""router id {self.loopback_address};
log stderr all;
define HOPPROOF_ASN = {self.host.asn};
define HOPPROOF_ROUTER = {router_address or self.link_address};
define HOPPROOF_ROUTER_PORT = 179;
define HOPPROOF_NODE = {self.node_address};
include "{filter_file or shipped / 'bird-rtr.conf'}";
include "{shipped}/bird-hopproof.conf";
include "{self.token_file}";
protocol bgp hopproof from hopproof_node {{ neighbor HOPPROOF_NODE port 1790 as HOPPROOF_ASN; }}
protocol device {{}}
ipv4 table forwarding;
protocol pipe {{ table master4; peer table forwarding; import none; export filter {{ hopproof_reject_leak(); accept; }}; }}
protocol static links {{ ipv4; route 192.0.2.0/24 via "lo"; }}
"""
        for index, (asn, (role, _)) in enumerate(self.neighbors.items(), 1):
            text += (f"protocol bgp as{asn} {{ multihop; strict bind; connect delay time 1; connect retry time 1;"
                     f" error wait time 1, 2; local 127.0.{index}.10 port 1179 as HOPPROOF_ASN;"
                     f" neighbor 127.0.{index}.1 port 1179 as {asn}; ipv4 {{ import table on; export none; import filter {{"
                     f" hopproof_prepare_import({ROLE_NUMBERS[role]}); hopproof_set_neighbor({asn});"
                     f" hopproof_tag_import({asn}); accept; }}; }}; }}\n")
        return text

    def start(self, **options):
        self.export_tokens()
        self.neighbor_bird.start(self.format_neighbor_config())
        self.bird.start(self.format_config(**options))
        return self

    def list_prefixes(self, table="forwarding"):
        """Returns the prefixes with a BGP route in `table`. The table `forwarding` stands in for the kernel's."""
        return sorted(set(re.findall(r"(?m)^(\S+/\d+)", self.bird.run_command(
            f"show route table {table} where source = RTS_BGP"))))


class Prometheus:
    """Scrapes every second, with the shipped rule files. `targets` maps a job name to its addresses."""

    def __init__(self, federation, hosts, targets=None):
        self.address = federation.allocate_address()
        jobs = [{"job_name": name, "static_configs": [{"targets": addresses}]} for name, addresses in (targets or {}).items()]
        for host in hosts:
            jobs.append({"job_name": host.name, "static_configs": [{"targets": [host.http_address], "labels": {"job": "hopproof"}}],
                         "authorization": {"credentials": host.call_api("GET", "metrics-credential")["credential"]}})
        config = federation.directory / "prometheus.yml"
        config.write_text(json.dumps({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"}, "scrape_configs": jobs,
            "rule_files": [str(file) for file in (CHECKOUT / "packaging/prometheus").glob("*.yml")]}))
        federation.start_process("prometheus", "prometheus", f"--config.file={config}", f"--web.listen-address={self.address}",
                                 f"--storage.tsdb.path={federation.directory / 'tsdb'}")
        wait_until("Prometheus's first scrape", lambda: len(self.run_query("hopproof_ready")) == len(hosts))

    def run_query(self, expression):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://{self.address}/api/v1/query?query={urllib.parse.quote(expression)}", timeout=10) as response:
                return json.load(response)["data"]["result"]
        except OSError:
            return []

    def list_alerts(self):
        """Returns the names of the pending and the firing alerts."""
        return sorted({series["metric"]["alertname"] for series in self.run_query("ALERTS")})


class Federation:
    """ASNs 64496 to 64599 and 100000 to 101999 are listed."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="hopproof-"))
        self.ports = iter(range(4000, 5000))
        self.processes = []
        self.file = self.directory / "federation/federation.toml"

    def start_process(self, name, *arguments):
        with open(self.directory / f"{name}.out", "ab") as output:
            self.processes.append(subprocess.Popen(list(map(str, arguments)), stdout=output, stderr=output,
                                                   stdin=subprocess.DEVNULL, env=ENVIRONMENT))
        return self.processes[-1]

    def start(self, replica_count=1, relay_count=1):
        self.replicas = [Daemon(self, f"log{index}", "log") for index in range(replica_count)]
        for replica in self.replicas:
            replica.address, replica.metrics_address = self.allocate_address(), self.allocate_address()
        run_parallel(lambda replica: run_command("log", "init", "--directory", replica.directory, "--address", replica.address,
                                                 "--metrics-listen", replica.metrics_address), self.replicas)
        run_command("federation", "create", "--directory", self.file.parent,
                    *(replica.directory / "replica.json" for replica in self.replicas))
        for replica in self.replicas:
            shutil.copy(self.file, replica.directory)
        run_parallel(lambda replica: run_command("log", "bootstrap", "--config", replica.config), self.replicas)
        for replica in self.replicas:
            replica.start()
        self.relays = [self.create_relay(f"relay{index}") for index in range(relay_count)]
        wait_until("a log leader", lambda: run_command("log", "status", "--federation", self.file, check=False).returncode == 0)
        self.run_operator_command("list-asns", "64496-64599", "100000-101999")
        if self.relays:
            self.run_operator_command("add-relay", *(relay.directory / "relay.json" for relay in self.relays))
        for relay in self.relays:
            relay.start()
        return self

    def create_relay(self, name):
        relay = Daemon(self, name, "relay")
        relay.address, relay.metrics_address = self.allocate_address(), self.allocate_address()
        run_command("relay", "init", "--directory", relay.directory, "--address", relay.address,
                    "--metrics-listen", relay.metrics_address)
        shutil.copy(self.file, relay.directory)
        relay.prepend_settings(threads=2, warm_up_seconds=0)
        return relay

    def run_operator_command(self, command, *arguments, check=True):
        return run_command("federation", command, "--federation", self.file, *arguments, check=check)

    def allocate_address(self):
        return f"127.0.0.1:{next(self.ports)}"

    def create_networks(self, *asns):
        """Creates and admits one host for each ASN."""
        hosts = [Host(self, f"as{asn}", asn) for asn in asns]
        run_parallel(lambda host: run_command("init", "--as", host.asn, "--federation", self.file, *host.listen_options), hosts)
        self.run_operator_command("admit", *(host.directory / "admission.json" for host in hosts))
        for host in hosts:
            host.prepend_settings(threads=2, warm_up_seconds=0)
        return hosts

    def start_networks(self, policies, hosts=None):
        """`policies` maps each ASN to (providers, peers, customers)."""
        hosts = [host.start() for host in hosts or self.create_networks(*policies)]
        for host in hosts:
            host.wait_for_state("no_policy").set_policy(*policies[host.asn])
            host.wait_for_health()
        return hosts

    def delete_markers(self):
        """Deletes what a reboot deletes: the markers by which the replicas recognize a current disk."""
        for file in self.directory.glob("log*/replica.json"):
            Path("/dev/shm/hopproof-log-" + re.search("[0-9a-f]{64}", file.read_text())[0]).unlink(missing_ok=True)

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
        self.delete_markers()
        if os.environ.get("KEEP_DIRECTORY"):
            print(f"kept {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(scenario):
    """Runs `scenario(federation)` in a new network namespace. It returns (is_violated, summary).

    Exits with 1 for a violation, 0 without one, and 2 after a failed set-up.
    """
    if not os.environ.get("MEMBER_LAB_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], dict(os.environ, MEMBER_LAB_NAMESPACE="1"))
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
