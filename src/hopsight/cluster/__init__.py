"""How nodes find each other and talk, and the shell around each."""
