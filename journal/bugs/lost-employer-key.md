# lost-employer-key: an officer who loses a plain key strands the firm's treasury

**State:** open

**Found by.** A review of the manual, which states it.

**Cause.** A change of officers needs the signature of each present one.

**What guards against it.** A contract wallet with a recovery of its own, for each officer, set up beforehand.

**Why it is open.** With nothing arranged beforehand, a lost key and a silent one look alike, so whoever could replace it could steal with it. An independent review agreed. It named one cure that is left to try: a spare that is named beforehand, and takes over after a delay in which either officer can refuse.
