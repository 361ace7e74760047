from tests.api.notify.conftest import tools
from tests.api.repair.conftest import scene_of

__all__ = ["scene_of", "tools"]
