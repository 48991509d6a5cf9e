"""Black-box checks of labeljoin's promises, through its public contract alone."""

import os

# LightGBM's threads spin on every core. Beside busy nodes, a fit of seconds then takes minutes.
os.environ["OMP_NUM_THREADS"] = "1"
