import subprocess
import sys

SCRIPT = """
import threading
from coded_kmeans.client.thread_pool import ThreadPool

def submit_after_main_thread():
    threading.main_thread().join()
    pool.submit(print, "second").result()

pool = ThreadPool(1)
pool.submit(print, "first").result()
threading.Thread(target=submit_after_main_thread).start()
"""


def test_pool_with_a_thread_works_after_the_main_thread_has_returned():
    assert subprocess.check_output([sys.executable, "-c", SCRIPT], text=True).split() == ["first", "second"]
