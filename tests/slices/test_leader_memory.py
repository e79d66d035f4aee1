"""What a leader keeps between its steps."""

import weakref

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.slices.leader import Leader
from coded_kmeans.mpc.slices.primitives import reshare
from tests.privacy.slice_support import bind_slices
from tests.support.protocol import Network

GROUP = GroupParameters(8, 1, 1, 2)


def test_replies_of_a_step_are_freed_before_those_of_the_next_arrive(monkeypatch):
    codewords, live_counts = weakref.WeakValueDictionary(), []
    get_replies, record_reply = Leader.get_replies, Leader.record_reply

    def record_codeword(leader, step):
        codewords[leader, step] = codeword = get_replies(leader, step)
        return codeword

    def count_live_codewords(leader, sender, step, payload):
        if step:
            live_counts.append(sum(each is leader for each, _ in codewords))
        return record_reply(leader, sender, step, payload)

    monkeypatch.setattr(Leader, "get_replies", record_codeword)
    monkeypatch.setattr(Leader, "record_reply", count_live_codewords)
    Network(GROUP).run(bind_slices(lambda values: reshare(reshare(values)), np.zeros((GROUP.size, 1, 5), np.uint64)))
    assert live_counts and not any(live_counts)
