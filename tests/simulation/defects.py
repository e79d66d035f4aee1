"""A faulty client, as a network that changes the shares that the production client sends."""

import numpy as np

from coded_kmeans.fields.prime import PRIME_FIELD


def add_defect(share, defect, worker_index):
    """A constant that is added to every worker's share is added to the secret in every slot."""
    elements = np.frombuffer(share, PRIME_FIELD.dtype)
    offsets = np.zeros_like(elements)
    index, offset = {"range": (0, 2**20), "weight": (-1, 1), "inconsistent": (0, (worker_index + 2) ** 11)}[defect]
    offsets[index] = offset
    return PRIME_FIELD.add(elements, offsets).tobytes()


class DefectiveNetwork:
    def __init__(self, network, defect):
        self._network, self._defect = network, defect
        self.peer_certificates = network.peer_certificates

    async def connect(self, address, identity):
        connection = await self._network.connect(address, identity)
        send = connection.send

        def send_with_defect(header, payload=b"", *arguments, **options):
            payload = add_defect(payload, self._defect, int(identity.name)) if len(payload) else payload
            send(header, payload, *arguments, **options)

        connection.send = send_with_defect
        return connection
