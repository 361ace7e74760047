"""A token bucket."""


class Allowance:
    def __init__(self, per_second: float, seconds_saved: float, now: float) -> None:
        """The bucket starts empty, so that it never gives more than its rate since `now`."""
        self.per_second, self.capacity = per_second, per_second * seconds_saved
        self.level, self._at = 0.0, now

    def refill(self, now: float) -> None:
        if now > self._at:  # the rate may be infinite
            self.level = min(self.capacity, self.level + self.per_second * (now - self._at))
        self._at = now

    def resize(self, per_second: float) -> None:
        """Changes the rate. The bucket stays as full, or as overdrawn, as it was."""
        scale, self.per_second = per_second / self.per_second, per_second
        self.capacity, self.level = scale * self.capacity, scale * self.level
