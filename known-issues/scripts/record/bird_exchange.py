"""Starts BIRD with the shipped filter files, between a transparent route server and a customer."""
import os
import re
import shutil
import subprocess

from record_lab import wait_until

BGP_CONFIG = '[[bgp]]\nasn = 64510\nrouters = ["127.0.0.1"]\n'


def start_helper(federation, *arguments):
    with open(federation.directory / "bird.out", "ab") as output:
        process = subprocess.Popen([*map(str, arguments)], stdout=output, stderr=output)
    federation.cleanups.append(lambda: (process.kill(), process.wait()))
    return process


def start_routers(federation, host, neighbor_config):
    """Starts routers/filtering/bird.conf for `host`, which is AS64510, and a second BIRD with `neighbor_config`.

    The second has its own namespace, with the addresses of the peer (.1), the customer (.5) and a transparent route
    server (.13). Returns its control socket, and the command prefix that enters its namespace.
    """
    holder = start_helper(federation, "unshare", "--net", "sleep", 600)
    wait_until("a namespace", lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    prefix = ["nsenter", "--target", str(holder.pid), "--net"]
    for host_number in (1, 5, 13):
        name = f"link{host_number}"
        subprocess.run(f"ip link add name {name} type veth peer name {name} netns {holder.pid}".split(), check=True)
        for command_prefix, number in ((prefix, host_number), ([], host_number + 1)):
            for command in (f"ip link set dev {name} up", f"ip address add 198.51.100.{number}/30 dev {name}"):
                subprocess.run([*command_prefix, *command.split()], check=True)

    directory = federation.directory / "router"
    shutil.copytree("routers/filtering", directory)
    host.run_client("tokens", "export", "--format", "bird", "--output", directory / "hopproof-tokens.conf")
    host.run_client("enforcement", "filters", "--format", "bird", "--output", directory / "filter.conf")
    config = directory / "bird.conf"
    config.write_text(config.read_text().replace('"bird-rtr.conf"', '"filter.conf"')
                      + "protocol bgp exchange from route_server { neighbor 198.51.100.13 as 64505; }\n")
    start_helper(federation, "bird", "-f", "-c", config, "-s", directory / "control")

    config, control = directory / "neighbors.conf", directory / "neighbors.control"
    config.write_text("router id 198.51.100.1;\nprotocol device {}\n" + neighbor_config)
    start_helper(federation, *prefix, "bird", "-f", "-c", config, "-s", control)
    return control, prefix


def start_exchange(federation, host, as_paths):
    """Calls `start_routers` with the route server AS64505 and the customer AS64502, and returns their control socket.

    The route server announces one /24 for each of `as_paths`, and the customer one of its own. They keep what they
    receive in the tables `at_server` and `at_customer`.
    """
    routes = "\n".join(f"route 11.{index >> 8}.{index & 255}.0/24 blackhole {{ "
                       + "".join(f"bgp_path.prepend({asn}); " for asn in reversed(as_path)) + "};"
                       for index, as_path in enumerate(as_paths))
    return start_routers(federation, host, f"""ipv4 table at_server;
ipv4 table at_customer;
protocol static {{ ipv4 {{ table at_server; }}; {routes} }}
protocol static {{ ipv4 {{ table at_customer; }}; route 11.255.0.0/24 blackhole; }}
protocol bgp route_server {{
  local 198.51.100.13 as 64505; neighbor 198.51.100.14 as 64510; rs client; connect delay time 1;
  ipv4 {{ table at_server; import all; export where source = RTS_STATIC; next hop self; }};
}}
protocol bgp customer {{
  local 198.51.100.5 as 64502; neighbor 198.51.100.6 as 64510; connect delay time 1;
  ipv4 {{ table at_customer; import all; export where source = RTS_STATIC; }};
}}
""")[0]


def read_routes(control, table):
    """Returns the large communities of each route that `table` has received from AS64510, by origin."""
    text = subprocess.run(["birdc", "-s", control, f"show route table {table} where source = RTS_BGP all"],
                          capture_output=True, text=True).stdout
    return {int(re.search(r"as_path: 64510 (\d+)", route)[1]):
            [":".join(parts) for parts in re.findall(r"\((\d+), (\d+), (\d+)\)", route)]
            for route in re.split(r"(?m)^(?=11\.)", text)[1:]}
