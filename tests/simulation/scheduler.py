"""Virtual time. Each simulated process has its own asyncio event loop, and one scheduler runs all of them."""

import asyncio
import contextvars
import gc
import heapq
import itertools
import traceback
from collections import deque
from random import Random

MAXIMUM_ITERATIONS_PER_EVENT = 10_000
BLOCKED_CALL_RETRY_SECONDS = 0.5


class BlockedCallError(Exception):
    """A function in an executor raises this, before any effect, to be called again later."""


class Scheduler:
    def __init__(self, random):
        self.random = random
        self.now = 0.0
        self.violations = []
        self.task_ids = itertools.count()
        self.runnable_loops = deque()
        self._events = []
        self._event_ids = itertools.count()

    def call_at(self, time, callback, *arguments):
        """Run `callback` outside any process. Events with equal times run in the order of these calls."""
        heapq.heappush(self._events, (time, next(self._event_ids), callback, arguments))

    def call_later(self, delay, callback, *arguments):
        self.call_at(self.now + delay, callback, *arguments)

    def report_violation(self, message):
        self.violations.append(f"at {self.now:.3f} s: {message}")

    def run_ready_callbacks(self):
        for _ in range(MAXIMUM_ITERATIONS_PER_EVENT):
            if not self.runnable_loops:
                return
            (loop := self.runnable_loops.popleft()).run_ready_callbacks()
        self.report_violation(f"{loop.name} is in a busy loop: {loop.list_tasks()}")

    def run_until(self, condition):
        """Return when `condition()` is true or a violation has been reported."""
        while True:
            self.run_ready_callbacks()
            if self.violations or condition():
                return
            time, _, callback, arguments = heapq.heappop(self._events)
            self.now = max(self.now, time)
            callback(*arguments)


class _Task(asyncio.Task):
    """`asyncio.TaskGroup` cancels its tasks in hash order, so the hash must not depend on a memory address."""

    def __init__(self, coroutine, task_id, **options):
        self._task_id = task_id
        super().__init__(coroutine, **options)

    def __hash__(self):
        return self._task_id


class ProcessLoop(asyncio.AbstractEventLoop):
    """The event loop of one process. While it is paused, its callbacks accumulate and its clock advances."""

    def __init__(self, scheduler, name):
        self.name = name
        self.is_killed = False
        self.is_disk_hung = lambda: False
        """While it returns True, only the default executor runs functions."""
        self.children = []
        """The loops of its engine processes. They are paused and resumed with it."""
        self.resumed_at = scheduler.now
        """The time of the start, or of the end of the last pause."""
        self._scheduler = scheduler
        self._pause_count = 0
        self._ready = deque()
        self._is_runnable = False
        self._tasks = []
        self._task_limit = 64

    @property
    def is_paused(self):
        return self._pause_count > 0 and not self.is_killed

    def pause(self):
        self._pause_count += 1
        for child in self.children:
            child.pause()

    def resume(self):
        self._pause_count -= 1
        self.resumed_at = self._scheduler.now
        self._mark_runnable()
        for child in self.children:
            child.resume()

    def kill(self):
        """Unwind every task now, so that no finalizer runs later. The simulated devices ignore a killed loop."""
        self.is_killed = True
        self._ready.append(asyncio.Handle(lambda: None, (), self))
        while self._ready or self.list_tasks():
            for task in self.list_tasks():
                task.cancel()
            self.run_ready_callbacks()

    def list_tasks(self):
        self._tasks = [task for task in self._tasks if not task.done()]
        return list(self._tasks)

    def run_ready_callbacks(self):
        """Run one iteration of the loop."""
        self._is_runnable = False
        if self.is_paused:
            return
        previous_loop = asyncio._get_running_loop()
        asyncio._set_running_loop(self)
        for _ in range(len(self._ready)):
            handle = self._ready.popleft()
            if not handle._cancelled:
                handle._run()
        asyncio._set_running_loop(previous_loop)

    def _mark_runnable(self):
        if not self._is_runnable:
            self._is_runnable = True
            self._scheduler.runnable_loops.append(self)

    def _add_ready_handle(self, handle):
        if not handle._cancelled:
            self._ready.append(handle)
            self._mark_runnable()

    def time(self):
        return self._scheduler.now

    def call_soon(self, callback, *arguments, context=None):
        # An empty context is false.
        handle = asyncio.Handle(callback, arguments, self, contextvars.Context() if context is None else context)
        self._add_ready_handle(handle)
        return handle

    def call_at(self, when, callback, *arguments, context=None):
        handle = asyncio.TimerHandle(when, callback, arguments, self, context)
        if not self.is_killed:
            self._scheduler.call_at(when, self._add_ready_handle, handle)
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        return self.call_at(self._scheduler.now + delay, callback, *arguments, context=context)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, **options):
        if len(self._tasks) > self._task_limit:
            self._task_limit = 64 + 2 * len(self.list_tasks())
        self._tasks.append(_Task(coroutine, next(self._scheduler.task_ids), loop=self, **options))
        return self._tasks[-1]

    def run_in_executor(self, executor, function, *arguments):
        """Run `function` inline after one delay and return after another. Like a thread, it ignores cancellation."""
        future = self.create_future()

        def run_function():
            if self.is_killed:
                return
            try:
                if executor and self.is_disk_hung():
                    raise BlockedCallError
                outcome = future.set_result, function(*arguments)
            except BlockedCallError:
                self.call_later(BLOCKED_CALL_RETRY_SECONDS, run_function)
                return
            except Exception as error:
                outcome = future.set_exception, error
            self.call_later(self._draw_executor_delay(), complete_future, future, *outcome)

        self.call_later(self._draw_executor_delay(), run_function)
        return future

    def _draw_executor_delay(self):
        random = self._scheduler.random
        return random.random() * (0.2 if random.random() < 0.02 else 0.004)

    def call_exception_handler(self, context):
        if not self.is_killed:
            details = "".join(traceback.format_exception(context["exception"])) if "exception" in context else ""
            self._scheduler.report_violation(f"{self.name}: {context['message']}\n{details}")

    def get_debug(self):
        return False

    def is_running(self):
        return True

    def is_closed(self):
        return False

    def _timer_handle_cancelled(self, handle):
        pass


def complete_future(future, set_outcome, outcome):
    if not future.done():
        set_outcome(outcome)


def run_in_virtual_time(coroutine, seed=0):
    scheduler = Scheduler(Random(seed))
    loop = ProcessLoop(scheduler, "test")
    task = loop.create_task(coroutine)
    scheduler.run_until(task.done)
    gc.collect(1)
    loop.kill()
    assert not scheduler.violations
    return task.result()
