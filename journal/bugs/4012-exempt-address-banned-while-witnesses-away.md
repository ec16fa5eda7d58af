# 4012. An exempt address is banned while witnesses are away

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

An exempt address is banned. The manual of 0.9.0 excused this by the assumption that begins "While the first shard's witnesses are away".
