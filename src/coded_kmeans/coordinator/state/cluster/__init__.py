"""The state of the servers: worker liveness, suspects, clocks and coordinator leases."""
