# Clients connect through HTTPS_PROXY

## Problem

Banks reach other organizations only through an HTTP proxy. The transport runs TLS in native code on a plain socket, so
the tunnel must end in such a socket, and a client opens hundreds of them at once.

## Options

| Library | Assessment |
|---|---|
| python-socks 3.2.2 | One call that returns the socket, and the first choice. But it reads the proxy's response with a single `recv`. With the status line and the headers in two segments, it left `Proxy-Agent: x\r\n\r\n` in the tunnel, where TLS would read it. |
| `http.client.set_tunnel` | Blocks, so each pending connection needs a thread that cannot be cancelled. Not tried. |
| aiohttp | Already a dependency, but its tunnels end in asyncio's TLS. Not tried. |
| **h11** | A parser without I/O. The connection to the proxy keeps the transport's socket options and timeouts. The tests send it the response byte by byte. |

`urllib.request` reads the variables and matches names. It lacks CIDR ranges in `NO_PROXY`, which `ipaddress` adds.

## Decisions

- Only `AsyncClient.load_profile` passes a proxy selector to `TlsNetwork`. A server has no code path to a proxy.
- Loopback addresses are always direct, and the URL is parsed only when it is needed. So the demo works with any value.
- Statuses 401, 403 and 407 are final. Any other may mean that one worker is down, so it is retried like a refused connection.
- No message quotes the URL or the proxy's bytes. Either can contain the password.

## etcd used the variable

The Python servers ignored `HTTPS_PROXY`, but etcd 3.4.23 did not. With the default `listen_address`, its JSON gateway sent
`CONNECT 0.0.0.0:23410` to a listener that stood in for the proxy, and `list_jobs` timed out after 20 s. The tests had listened
on loopback, which Go exempts. The launcher now removes the proxy variables from every process that it starts. The same
experiment then succeeded, with no connection to the listener.

## Cost

`benchmarks/proxy_transfer.py 300000`: 32 features, 12 local workers with T = S = 2, 475 MB of shares. Squid 5.7 and Tinyproxy
1.11.1, the latter with Basic authentication, ran on loopback. Every download was verified. The machine's 32 cores had a load
average of 94 to 208 from other work. Two runs of three alternating rounds; seconds, as median (minimum to maximum):

| Route | Storing the shares | Whole upload, with validation | Download |
|---|---|---|---|
| Direct | 1.23 (0.89 to 2.44) | 7.89 (5.25 to 19.82) | 0.14 (0.11 to 0.30) |
| Squid | 1.27 (0.90 to 1.72) | 6.58 (5.09 to 15.13) | 0.14 (0.10 to 0.21) |
| Tinyproxy | 1.31 (1.09 to 1.94) | 7.39 (5.70 to 11.24) | 0.26 (0.23 to 0.30) |

The noise exceeds the difference for the whole upload. Only Tinyproxy's slower download, by about 0.1 s, showed in nearly every
round. Each proxy relayed at least 240 MB/s. A bank's own proxy and link will decide the rate; neither was available to measure.

A later run with 1,000,000 rows (1,584 MB of shares) had a load average of 6 to 14, most of it its own. Three alternating rounds:

| Route | Storing the shares | Whole upload, with validation | Download |
|---|---|---|---|
| Direct | 2.45 (1.87 to 2.49) | 15.94 (15.22 to 18.05) | 0.13 (0.09 to 0.17) |
| Squid | 2.35 (2.24 to 2.52) | 13.44 (13.06 to 14.12) | 0.15 (0.14 to 0.16) |
| Tinyproxy | 2.27 (1.94 to 2.54) | 13.21 (12.09 to 13.75) | 0.24 (0.23 to 0.27) |

Every route stored at least 620 MB/s. The direct uploads were the slowest in all three rounds, outside the transfer of the
shares. The cause was not investigated, so this is no evidence of a gain from a proxy.
