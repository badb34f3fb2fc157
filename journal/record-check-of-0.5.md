# Record check of release 0.5

The checker now covers the features that 0.5 adds. The results follow.
