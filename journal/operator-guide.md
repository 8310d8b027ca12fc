# The operator guide is the test

## Problem

A guide must work word for word, and stay so. A test that repeats its steps in Java passes after the guide has drifted.

## Decision

`OperatorGuideIT` unpacks the release archive, runs the guide's `sh` blocks as one script with no capabilities in a
private network namespace, and matches its `output` blocks. It starts 7 JVMs and took 50 s on a loaded machine.

The tutorial runs BIRD on loopback with high ports and no kernel protocol, so it needs no root and cannot change a
reader's routes. It includes the shipped enforcement file unchanged. Namespaces with veth links were the alternative;
they need root, and `RealRoutersTest` covers them.

## What following it found

- BIRD opens a listening socket even for a session that only connects out, so the shipped file needed port 179 and
  root. The port is now a `define`.
- That socket is a wildcard bind, so it cannot share a port with sessions that use `strict bind`.
- Netty printed a warning about MAC addresses before every command in a container.
- A first policy without providers was answered with "run 'hopproof policy set'", the command just run.

## Not covered

The `bash` blocks for production were run once by a script, in a mount namespace, with `ExecStart` started as the
unit's user. The units pass `systemd-analyze verify`, but never ran under systemd, so their sandbox settings are
untested. The alert rules pass `promtool check rules`, and a test checks that every series they name is exported; no
Prometheus has evaluated them.

## Tables appended to a generated file

The TOML library writes `leaks.hold_down_seconds = 60`, after which TOML forbids `[leaks]`, so the manual's snippets stopped the node.
Writing only values that differ from the default would not help files that exist already, nor one with `--http-listen`. The reader
therefore parses the part before the first header on its own, and lets each table override it. The price is that such a file is not
strict TOML. A test now appends every snippet to a generated file and parses every command line, which found a missing option in two pages.
