"""Inventories with sites."""

import msgspec


def create_inventory(site_count, host_count, **site_keys):
    """Each site has its own operator, and `host_count` hosts with one worker. Host H of site S is 10.0.S.(H + 1)."""
    hosts = [
        {"address": f"10.0.{site_index}.{index + 1}", "operator": f"bank-{site_index}", "site": f"site-{site_index}"}
        for site_index in range(site_count)
        for index in range(host_count)
    ]
    return {"hosts": hosts, "sites": [{"name": f"site-{index}", **site_keys} for index in range(site_count)]}


def write_inventory(directory, inventory):
    (path := directory / "inventory.toml").write_bytes(msgspec.toml.encode(inventory))
    return path
