from tests.notify.conftest import tools
from tests.repair.conftest import scene_of

__all__ = ["scene_of", "tools"]
