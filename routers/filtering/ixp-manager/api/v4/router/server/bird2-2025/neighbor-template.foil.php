<?php
ob_start();
require base_path('resources/views/api/v4/router/server/bird2-2025/neighbor-template.foil.php');
echo $t->insert('api/v4/router/server/hopproof-definitions', ['clientTemplate' => ob_get_clean()]);
